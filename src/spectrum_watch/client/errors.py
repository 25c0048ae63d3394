"""What a request to the gateways can raise."""

from spectrum_watch.errors import InputError


class GatewayUnavailableError(ConnectionError):
    """No gateway served the request within `retry_timeout_s`."""


class RequestRefusedError(InputError):
    """A gateway answered with a 4xx status. `body` is that response's body."""

    def __init__(self, message: str, body: bytes = b"") -> None:
        super().__init__(message)
        self.body = body


class AttemptError(Exception):
    """One gateway failed, and another may not. `truncated_body` is that of status 410."""

    def __init__(self, message: str, truncated_body: bytes | None = None) -> None:
        super().__init__(message)
        self.truncated_body = truncated_body


class ServerError(AttemptError):
    """A gateway is running, but answered with a 5xx status, as while its index catches up."""
