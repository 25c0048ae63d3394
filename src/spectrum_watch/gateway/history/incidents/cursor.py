"""The cursor of an incident list, which stays valid while incidents move in its order."""

import base64

import msgspec
import zstandard

from spectrum_watch.errors import InputError
from spectrum_watch.gateway.history.database import decode_blob, encode_blob
from spectrum_watch.protocol.records import Frame

CURSOR_PATTERN = r"^[0-9A-Za-z_-]+$"
MAX_DECODED_BYTES = 1 << 20


class IncidentCursor(msgspec.Struct, array_like=True):
    end_frame: Frame
    """The index's end at the first page. Incidents that were opened later are not listed."""
    position: tuple[Frame, Frame, Frame] | None = None
    """The sort value at `end_frame` and the key of the last listed incident that had ended then."""
    listed_keys: list[tuple[Frame, Frame]] = []
    """The listed incidents that were ongoing then: about one per channel at most."""


def encode_cursor(cursor: IncidentCursor) -> str:
    return base64.urlsafe_b64encode(encode_blob(cursor)).decode().rstrip("=")


def decode_cursor(text: str) -> IncidentCursor:
    try:
        data = base64.urlsafe_b64decode(text + "==")
        if 0 <= zstandard.frame_content_size(data) <= MAX_DECODED_BYTES:
            return decode_blob(data, IncidentCursor)
    except (ValueError, zstandard.ZstdError, msgspec.DecodeError):
        pass
    raise InputError("cursor is not the next_cursor of an incident list")
