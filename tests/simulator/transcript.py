"""A readable account of one seed: faults, saved records and, on request, every message."""

from spectrum_watch.protocol.replication import Position


def format_value(value):
    if isinstance(value, Position):
        return f"{value.frame}#{value.hash[:2].hex()}"
    if isinstance(value, bytes):
        return f"<{len(value)} bytes>"
    if isinstance(value, list):
        return f"<{len(value)} items>"
    if isinstance(value, float):
        return f"{value:.4f}"
    if isinstance(value, int) and value >= 1 << 48:  # A nonce, or the random half of an epoch.
        return f"{value:016x}"[:4]
    if isinstance(value, tuple):
        return f"({', '.join(map(format_value, value))})"
    if fields := getattr(value, "__struct_fields__", None):
        items = (f"{name}={format_value(getattr(value, name))}" for name in fields)
        return f"{type(value).__name__}({' '.join(items)})"
    return str(value)


class Transcript:
    def __init__(self, write_line, *, includes_messages):
        self.write_line = write_line
        self._includes_messages = includes_messages

    def log_event(self, time, text):
        self.write_line(f"{time:9.5f}  {text}")

    def log_message(self, time, sender, recipient, message):
        if self._includes_messages:
            self.log_event(time, f"    {sender} -> {recipient}: {format_value(message)}")
