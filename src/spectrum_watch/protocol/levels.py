"""Messages that collect received levels, and the report that the log keeps of them.

They describe frames that already have maps, so no map waits for one. See docs/location.md.
"""

from collections.abc import Iterable
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from spectrum_watch.configuration import MAX_RECEIVER_COUNT, Band
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.control import ReceiverId
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.records import FRAME_LIMIT, Frame

STRONGEST_COUNT = 16
MAX_SEGMENT_COUNT = 28
"""Per window. It bounds the log's growth to about 2 kB per second."""
MAX_SAMPLE_COUNT = 255
REFRESH_WINDOW_COUNT = 5
MAX_GAP_FRAME_COUNT = 4
MAX_SLOT_MS = 30
"""The slots of a TDMA call form one segment. A longer emission can be another station's turn."""
CODES_PER_DB = 2
RUN_FORMAT = "<HBB"
"""A run is a channel and a half-open range of indices into a request's frames."""

LevelCode = Annotated[int, Meta(ge=-(2**15), lt=2**15)]
Strongest = Annotated[list[tuple[LevelCode, ReceiverId]], Meta(max_length=STRONGEST_COUNT)]
"""(level code, receiver id), in descending order."""
_Bitmap = Annotated[bytes, Meta(max_length=MAX_RECEIVER_COUNT // 8)]


def get_window_size(band: Band) -> int:
    """Return the number of frames that one request covers: about one second."""
    return max(1000 // band.frame_period_ms, 1)


def count_slot_frames(band: Band) -> int:
    """Return the most frames that can list one slot."""
    return -(-MAX_SLOT_MS // band.frame_period_ms) + 1


def add_levels(strongest: Strongest, levels: Iterable[tuple[int, int]]) -> None:
    """Merge `levels` into `strongest`. The result does not depend on the order of the calls."""
    strongest += levels
    strongest.sort(reverse=True)
    del strongest[STRONGEST_COUNT:]


class LevelRequest(Message, frozen=True, tag=70):
    """Asks a receiver for its mean power in each of `segments`."""

    first_frame: Frame
    """Also names the request."""
    frame_offsets: Annotated[list[Frame], Meta(max_length=MAX_SAMPLE_COUNT)]
    supports: bytes
    """The runs of every listed channel. Empty in a dense band, where no fit can have them all."""
    segments: Annotated[bytes, Meta(max_length=4 * MAX_SEGMENT_COUNT)]
    """The runs to measure."""


class LevelAnswer(Message, frozen=True, tag=71):
    first_frame: Frame
    codes: Annotated[list[LevelCode | None], Meta(max_length=MAX_SEGMENT_COUNT)]
    """One per segment, None if it is below the noise. Empty if the receiver lacks the frames."""


class LevelQuery(Message, frozen=True, tag=72):
    assigned: _Bitmap
    request: LevelRequest


class LevelSummary(Message, frozen=True, tag=73):
    first_frame: Frame
    responders: _Bitmap
    strongest: Annotated[list[Strongest], Meta(max_length=MAX_SEGMENT_COUNT)]


class Segment(Struct, array_like=True, gc=False):
    """One channel's levels, averaged over `sample_count` of the window's frames that list it."""

    channel: Annotated[int, Meta(ge=0, lt=2**16)]
    start_offset: Annotated[int, Meta(gt=-FRAME_LIMIT, lt=FRAME_LIMIT)]
    """From the report's first frame to the start of the transmission, which may precede it."""
    end_offset: Frame
    sample_count: Annotated[int, Meta(ge=1, le=MAX_SAMPLE_COUNT)]
    strongest: Strongest


class LevelReport(Struct, array_like=True, gc=False):
    """The content of `MapRecord.levels`. A responder that a segment does not list was weaker."""

    first_frame: Frame
    responders: _Bitmap
    segments: list[Segment]


encode_report = msgspec.msgpack.Encoder().encode
_decoder = msgspec.msgpack.Decoder(LevelReport)


def decode_report(data: bytes) -> LevelReport:
    try:
        return _decoder.decode(data)
    except msgspec.DecodeError as error:
        raise ProtocolError(f"malformed level report: {error}") from None
