"""The public protocol between a radio and its receiver. docs/ingest-protocol.md specifies it."""

from enum import StrEnum

from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.records import Frame


class Setup(Message, frozen=True, tag=10):
    """The receiver's band, and the SHA-256 of its stored `Matrix.values` if it has one."""

    projection_count: int
    channel_count: int
    frame_period_ms: int
    matrix_digest: bytes | None
    saved_end_frame: Frame = 0
    """Every earlier frame has a map or can have none, so its measurement need not be resent."""


class Matrix(Message, frozen=True, tag=11):
    values: bytes
    """M x N little-endian float32, row-major."""


class Measurement(Message, frozen=True, tag=12):
    frame: Frame
    values: bytes
    """M little-endian float32."""


class Skip(Message, frozen=True, tag=15):
    """The radio will send no measurement for a frame before `frame`, so none is waited for."""

    frame: Frame


class Acknowledgement(Message, frozen=True, tag=13):
    """The measurements of these frames are on disk."""

    frames: list[int]


class RefusalReason(StrEnum):
    FRAME_CLOSED = "frame_closed"
    FUTURE_FRAME = "future_frame"
    CONFLICT = "conflict"
    LOG_FULL = "log_full"
    DISK_ERROR = "disk_error"


class Refusal(Message, frozen=True, tag=14):
    """The receiver did not store the measurement of `frame`."""

    frame: Frame
    reason: RefusalReason


RadioToReceiver = Matrix | Measurement | Skip
ReceiverToRadio = Setup | Acknowledgement | Refusal
