"""Times, durations and frequencies as users type them."""

import re
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from typing import Any

from spectrum_watch.errors import InputError
from spectrum_watch.formats.cells import FREQUENCY_HZ

_UNIT_HZ = {unit: 10**exponent for unit, exponent in FREQUENCY_HZ.exponents.items()}
_UNIT_SECONDS = {"ms": 0.001, "s": 1, "m": 60, "min": 60, "h": 3600, "d": 86_400}
_NUMBER = r"(\d{1,15}(?:\.\d+)?)"


def parse_frequency(text: str | None) -> float | None:
    """Return Hz. A bare number is refused, because it is as often meant as MHz."""
    if text is None:
        return None
    match = re.fullmatch(rf"{_NUMBER} ?([kmg]?hz)", text.strip().lower())
    if not match:
        raise InputError(f"{text!r} is not a frequency with a unit, such as 433.92MHz")
    return float(Decimal(match[1]) * _UNIT_HZ[match[2]])


def parse_duration(text: str) -> float:
    """Return seconds."""
    match = re.fullmatch(rf"{_NUMBER} ?([a-z]+)", text.strip())
    if not match or match[2] not in _UNIT_SECONDS:
        raise InputError(f"{text!r} is not a duration such as 50ms, 30s, 15m, 2h or 7d")
    return float(match[1]) * _UNIT_SECONDS[match[2]]


def parse_instant(text: str, prefix: str = "", now: datetime | None = None) -> dict[str, Any]:
    """Return the query parameter `PREFIXframe` or `PREFIXtime`, or none for the latest map."""
    text = text.strip()
    if text == "now":
        return {}
    if match := re.fullmatch(r"frame:(\d{1,15})", text):
        return {f"{prefix}frame": int(match[1])}
    try:
        if match := re.fullmatch(r"(?:now)?-(.+)|(.+) ago", text):
            elapsed = timedelta(seconds=parse_duration(match[1] or match[2]))
            instant = (now or datetime.now(UTC)) - elapsed
        else:
            instant = datetime.fromisoformat(re.sub(r" ?UTC$", "Z", text.upper()))
    except (ValueError, OverflowError):
        raise InputError(
            f"{text!r} is not a time such as 2027-01-08T14:30:00Z, -15m, now or frame:N"
        ) from None
    if instant.tzinfo is None:
        example = instant.isoformat()
        raise InputError(f"{text!r} has no time zone; write {example}Z for UTC, or give an offset")
    return {f"{prefix}time": instant.isoformat()}


def parse_interval(start: str, end: str, now: datetime | None = None) -> dict[str, Any]:
    now = now or datetime.now(UTC)
    if not (parameters := parse_instant(start, "from_", now)):
        raise InputError("the interval cannot start now; give an earlier time, such as -15m")
    return parameters | parse_instant(end, "to_", now)


def parse_edges(low: str | None, high: str | None) -> dict[str, Any]:
    return {"low_hz": parse_frequency(low), "high_hz": parse_frequency(high)}
