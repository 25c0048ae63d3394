"""What a request to the gateways can raise."""

from http import HTTPStatus

import msgspec

from spectrum_watch.api import ErrorBody
from spectrum_watch.errors import InputError


class GatewayUnavailableError(ConnectionError):
    """No gateway served the request within `retry_timeout_s`."""


class RequestRefusedError(InputError):
    """A gateway answered with a 4xx status. `body` is that response's body."""

    def __init__(self, message: str, body: bytes = b"", status: int = 400) -> None:
        super().__init__(message)
        self.body, self.status = body, status


class AttemptError(Exception):
    """One gateway failed, and another may not. `truncated_body` is that of status 410."""

    def __init__(self, message: str, truncated_body: bytes | None = None) -> None:
        super().__init__(message)
        self.truncated_body = truncated_body
        self.may_have_saved = False
        """Whether the request may have taken effect, if it is a change."""

    @property
    def is_unverified(self) -> bool:
        return "CERTIFICATE_VERIFY_FAILED" in str(self)


class ServerError(AttemptError):
    """A gateway is running, but answered with a 5xx status, as while its index catches up."""


def create_status_error(url: str, status: int, body: bytes) -> AttemptError | RequestRefusedError:
    try:
        message = f"{url}: {msgspec.json.decode(body, type=ErrorBody).detail}"
    except msgspec.DecodeError:
        message = f"{url}: HTTP status {status}"
    if status == HTTPStatus.GONE:  # Another gateway may have an archive.
        return AttemptError(message, body)
    if status >= HTTPStatus.INTERNAL_SERVER_ERROR:
        return ServerError(message)
    return RequestRefusedError(message, body, status)
