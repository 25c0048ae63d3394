"""The covariance query and the format of its answer.

On the wire a query is seven little-endian uint16 and then two lists:

    MARKER, which no SOMP query starts with
    the proposal threshold, or 0 for no scan
    the scan's Rice parameter
    the index of the receiver's model: 0 for live frames, and 1 for frames in recovery
    the frame modulo 2^32, in two words
    the number of confirmed channels
    uint16    per confirmed channel: its index among the channels
    uint8     per ascending channel: its distance from the previous one, or from -1. A zero byte
              adds MAX_DISTANCE to the next distance, or pads the query to an even size

An answer uses the codes of `recovery/query.py`, so that aggregators add both kinds alike:

    uint8     per channel: its leave-one-out term
    uint8     the dependence of the matrix's terms
    uint16    the level of the noise and interference that remain after whitening
    uint16    the front end's code
    bits      the scan, if any. Its proposals of the query's channels are those of `blocks.py`
"""

import struct
from dataclasses import dataclass
from functools import cached_property, lru_cache

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.errors import ProtocolError
from spectrum_watch.recovery.query import MAX_RICE_BITS, Layout, Query, decode_query

MARKER = 0xFFFF
HEADER_FIELD_COUNT = 7
MAX_DISTANCE = 255
MAX_QUERIED_COUNT = 1536
MODEL_COUNT = 2

_HEADER = struct.Struct("<4HIH")


@dataclass(frozen=True)
class CovarianceQuery:
    """A query with a scan also trains the receiver's model, and its channels are the profile."""

    encoded_channels: bytes
    frame: int
    model_index: int = 0
    proposal_threshold: int = 0
    rice_bits: int = 0
    confirmed: tuple[int, ...] = ()
    """The indices of channels that have passed the threshold in this frame. Local steps may favour
    them, which would bias an idle channel's term."""

    @property
    def layout(self) -> Layout:
        count = len(self.encoded_channels) - self.encoded_channels.count(0)
        return Layout(count + 1, 2, 0, int(self.proposal_threshold > 0))

    @cached_property
    def channels(self) -> NDArray[np.int64]:
        distances = np.frombuffer(self.encoded_channels, np.uint8)
        ends = np.where(distances, distances, MAX_DISTANCE).cumsum(dtype=np.int64)
        return np.asarray(ends[distances > 0] - 1)

    @cached_property
    def encoded(self) -> bytes:
        options = self.proposal_threshold, self.rice_bits, self.model_index
        header = _HEADER.pack(MARKER, *options, self.frame % 2**32, len(self.confirmed))
        header += struct.pack(f"<{len(self.confirmed)}H", *self.confirmed)
        return header + self.encoded_channels + bytes(len(self.encoded_channels) % 2)


AnyQuery = Query | CovarianceQuery


def encode_channels(channels: NDArray[np.int64]) -> bytes:
    """Return `CovarianceQuery.encoded_channels` for distinct, ascending `channels`."""
    zero_counts, remainders = np.divmod(np.diff(channels, prepend=-1) - 1, MAX_DISTANCE)
    encoded = np.zeros(len(channels) + zero_counts.sum(), np.uint8)
    encoded[(zero_counts + 1).cumsum() - 1] = remainders + 1
    return encoded.tobytes()


@lru_cache(maxsize=256)
def decode_any_query(data: bytes) -> AnyQuery:
    """Invert `encoded` for either kind. A receiver checks the channels' range."""
    if len(data) < _HEADER.size or int.from_bytes(data[:2], "little") != MARKER:
        return decode_query(data)
    _, threshold, rice_bits, model_index, frame, confirmed_count = _HEADER.unpack_from(data)
    if len(data) < (offset := _HEADER.size + 2 * confirmed_count):
        raise ProtocolError(f"a covariance query has {len(data)} bytes, not at least {offset}")
    confirmed = struct.unpack_from(f"<{confirmed_count}H", data, _HEADER.size)
    encoded_channels = data[offset:].rstrip(b"\0")
    query = CovarianceQuery(encoded_channels, frame, model_index, threshold, rice_bits, confirmed)
    if (
        len(data) % 2
        or query.layout.coarse_count > MAX_QUERIED_COUNT + 1
        or rice_bits > MAX_RICE_BITS
        or model_index >= MODEL_COUNT
    ):
        raise ProtocolError(f"a covariance query of {len(data)} bytes has a field out of range")
    return query
