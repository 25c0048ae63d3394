"""What clients sent and received during a run. It imports no other part of the system.

The arrays are shared memory of fixed capacity, so forked radios and subscribers record without
locks or messages. A measurement takes 3 bytes, and a page takes memory only once it is written.
"""

import math
import mmap
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, NamedTuple, Self

import msgspec
import numpy as np
from numpy.typing import DTypeLike, NDArray

# The flags of one measurement.
SENT = 1
VALID = 2
"""Finite, not all zero, and not equal to the measurement of the preceding frame."""
PUNCTUAL = 4
"""Written to an open link within `PUNCTUAL_DELAY_S` of its frame's end."""
ACKNOWLEDGED = 8
REFUSED = 16

PUNCTUAL_DELAY_S = 0.01
DELAY_UNIT_S = 0.002
MAX_DELAY = np.iinfo(np.uint16).max

DELIVERY = np.dtype([("frame", np.int64), ("time", np.float64), ("digest", np.uint64)])
"""One map that a client received. `digest` covers every field of the map."""


class SavedMap(msgspec.Struct, array_like=True, gc=False):
    frame: int
    status: str
    channels: list[int] | None
    scores: list[float] | None
    contributors: tuple[tuple[int, int], ...]
    excluded: dict[str, tuple[tuple[int, int], ...]]
    unproven_contributors: tuple[tuple[int, int], ...] = ()
    method: str | None = None
    residual_level_db: float | None = None
    iterations: int = 0

    def list_contributors(self) -> list[int]:
        return expand_ranges(self.contributors)


_decode_map = msgspec.msgpack.Decoder(SavedMap).decode


def expand_ranges(ranges: tuple[tuple[int, int], ...]) -> list[int]:
    return [number for first, last in ranges for number in range(first, last + 1)]


def allocate_shared(shape: tuple[int, ...], dtype: DTypeLike) -> NDArray[Any]:
    """Return zeros that stay shared with processes forked later."""
    memory = mmap.mmap(-1, math.prod(shape) * np.dtype(dtype).itemsize)
    return np.frombuffer(memory, dtype).reshape(shape)


@dataclass(frozen=True)
class Roster:
    """The receiver ids that every map of a run must list. `members` includes `quarantined`."""

    members: frozenset[int]
    quarantined: frozenset[int] = frozenset()

    @cached_property
    def enabled(self) -> frozenset[int]:
        return self.members - self.quarantined

    def has_quorum(self, receiver_ids: Iterable[int]) -> bool:
        return 100 * len(self.enabled.intersection(receiver_ids)) >= 60 * len(self.members)


class Outage(NamedTuple):
    """The Unix times between which an injected fault kept a node down, frozen or cut off."""

    role: str
    number: int
    start_time: float
    end_time: float


@dataclass
class RadioHistory:
    """The measurements of the radios in `receiver_ids`, indexed [frame - base_frame, radio]."""

    receiver_ids: range
    base_frame: int
    flags: NDArray[np.uint8]
    acknowledgement_delays: NDArray[np.uint16]
    """From frame end to the first acknowledgement, in `DELAY_UNIT_S`, up to `MAX_DELAY`."""
    stray_results: NDArray[np.int64]
    """[radio, (refused, acknowledged)]: answers for frames that a correct clock never stamped."""

    @classmethod
    def allocate(cls, receiver_ids: range, frames: range) -> Self:
        shape = (len(frames), len(receiver_ids))
        return cls(
            receiver_ids,
            frames.start,
            allocate_shared(shape, np.uint8),
            allocate_shared(shape, np.uint16),
            allocate_shared((len(receiver_ids), 2), np.int64),
        )

    def get_rows(self, frames: range) -> slice:
        return slice(frames.start - self.base_frame, frames.stop - self.base_frame)

    def list_acknowledged_receivers(self, frame: int) -> list[int]:
        """Return the ids of the receivers that acknowledged a valid measurement of `frame`."""
        required = VALID | ACKNOWLEDGED
        indices = np.flatnonzero(self.flags[frame - self.base_frame] & required == required)
        return list((indices + self.receiver_ids.start).tolist())

    def is_answered(self, frame: int) -> bool:
        """Whether every measurement of `frame` that was sent is acknowledged or refused."""
        flags = self.flags[frame - self.base_frame]
        return not np.any(flags & (SENT | ACKNOWLEDGED | REFUSED) == SENT)


@dataclass
class History:
    """A finished run over `frames`."""

    roster: Roster
    frame_period_s: float
    frames: range
    radios: RadioHistory
    group_commit_s: float
    deliveries: dict[str, NDArray[Any]] = field(default_factory=dict)
    """For each subscriber and each re-read of the log, its `DELIVERY` rows in arrival order."""
    recovered_deliveries: dict[str, NDArray[Any]] = field(default_factory=dict)
    """The same for each read of the recovered maps."""
    recovered_maps: dict[int, SavedMap] = field(default_factory=dict)
    outages: list[Outage] | None = None
    """None if the faults were injected from outside."""
    _encoded_maps: dict[int, bytes] = field(default_factory=dict)

    def add_map(self, item: SavedMap) -> None:
        self._encoded_maps[item.frame] = msgspec.msgpack.encode(item)

    def iterate_maps(self, frames: range) -> Iterator[SavedMap]:
        """Yield those maps of `frames` that the re-read of the log returned."""
        for frame in frames:
            if data := self._encoded_maps.get(frame):
                yield _decode_map(data)

    def iterate_final_maps(self, frames: range) -> Iterator[SavedMap]:
        """Like `iterate_maps`, but a recovered map replaces its frame's `insufficient` one."""
        return (self.recovered_maps.get(item.frame, item) for item in self.iterate_maps(frames))

    def get_end_times(self, frames: range) -> NDArray[np.float64]:
        return (np.arange(frames.start, frames.stop, dtype=np.float64) + 1) * self.frame_period_s

    def get_arrival_times(self, client: str, frames: range) -> NDArray[np.float64]:
        """Return when `client` received each frame's map, or infinity if it never did."""
        rows = self.deliveries[client]
        rows = rows[(rows["frame"] >= frames.start) & (rows["frame"] < frames.stop)]
        times = np.full(len(frames), np.inf)
        times[rows["frame"] - frames.start] = rows["time"]
        return times

    def get_acknowledgement_times(self, frames: range) -> NDArray[np.float64]:
        """Return shape [frames, radios], with infinity where there was no acknowledgement."""
        rows = self.radios.get_rows(frames)
        delays = self.radios.acknowledgement_delays[rows] * DELAY_UNIT_S
        times = self.get_end_times(frames)[:, None] + delays
        return np.where(self.radios.flags[rows] & ACKNOWLEDGED, times, np.inf)
