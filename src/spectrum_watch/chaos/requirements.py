"""The figures of one phase of a schedule, and the limits that they must meet."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.chaos.history import VALID, History, SavedMap
from spectrum_watch.simulation.links import LinkClass
from spectrum_watch.simulation.participation import Participation

DEADLINE_MS = 200
MAX_DRIFT_MS = 50
MIN_FULL_SHARE = 0.99
MIN_PARTICIPATION = 0.985


class Figure(NamedTuple):
    name: str
    value: float
    minimum: float = -np.inf
    maximum: float = np.inf
    is_timing: bool = False
    """Whether the figure depends on the machine's speed."""

    @property
    def is_met(self) -> bool:
        return bool(self.minimum <= self.value <= self.maximum)


Requirement = Callable[["Window"], Figure]


@dataclass
class Phase:
    """One fault and the recovery from it. Times are Unix times."""

    schedule: str
    name: str
    subscribers: Sequence[str]
    """A map's latency is that of the last of these to receive it."""
    started_at: float
    ended_at: float = np.inf
    figures: list[Figure] = field(default_factory=list)
    """Measured while the phase ran."""
    requirements: list[Requirement] = field(default_factory=list)
    """Evaluated on the finished history."""
    is_healthy: bool = False
    """Whether no node has a fault, so that maps must equal SOMP over the whole roster."""
    slowest_stages: str = ""
    """Where the time of its slowest map went, if a gateway had the trace."""


class Window:
    """The part of a history with the frames that ended between two times."""

    def __init__(
        self, history: History, subscribers: Sequence[str], start_time: float, end_time: float
    ) -> None:
        self.history = history
        self._subscribers = subscribers
        self._times = start_time, end_time
        start, stop = np.clip(
            np.array([start_time, end_time]) / history.frame_period_s,
            history.frames.start,
            history.frames.stop,
        )
        self.frames = range(int(start), int(stop))

    def select(self, start_time: float, end_time: float) -> "Window":
        return Window(self.history, self._subscribers, start_time, end_time)

    def select_subscribers(self, subscribers: Sequence[str]) -> "Window":
        return Window(self.history, subscribers, *self._times)

    def iterate_maps(self) -> Iterator[SavedMap]:
        return self.history.iterate_maps(self.frames)

    @cached_property
    def end_times(self) -> NDArray[np.float64]:
        return self.history.get_end_times(self.frames)

    @cached_property
    def arrival_times(self) -> NDArray[np.float64]:
        """Shape [subscribers, frames]."""
        return np.array([self.history.get_arrival_times(n, self.frames) for n in self._subscribers])

    @cached_property
    def latencies_ms(self) -> NDArray[np.float64]:
        return np.asarray(1000 * (self.arrival_times.max(axis=0) - self.end_times))

    def get_latency_ms(self, percentile: float) -> float:
        if not self.frames:
            return np.inf
        return float(np.percentile(self.latencies_ms, percentile, method="higher"))

    def count_insufficient(self) -> int:
        return sum(item.status == "insufficient" for item in self.iterate_maps())

    def get_full_share(self) -> float:
        """Return the share of the maps that exclude no receiver except as `invalid`."""
        count = sum(item.excluded.keys() <= {"invalid"} for item in self.iterate_maps())
        return count / max(len(self.frames), 1)


def require_p99(window: Window, limit_ms: float = DEADLINE_MS) -> Figure:
    return Figure("p99 ms", window.get_latency_ms(99), maximum=limit_ms, is_timing=True)


def require_full_maps(window: Window) -> Figure:
    """Without this, excluding healthy receivers as `late` would meet every latency limit."""
    return Figure("full share", window.get_full_share(), minimum=MIN_FULL_SHARE, is_timing=True)


def require_participation(links: Sequence[LinkClass], window: Window) -> Figure:
    """Replaces `require_full_maps` where some answer is expected to be late in most frames."""
    participation = Participation(links)
    for item in window.iterate_maps():
        participation.add_map(item.status, item.contributors, item.excluded.get("invalid", ()))
    share = participation.compute_shares()["healthy"]
    return Figure("participation", share, minimum=MIN_PARTICIPATION, is_timing=True)


def require_maximum(limit_ms: float, window: Window) -> Figure:
    return Figure("max ms", window.get_latency_ms(100), maximum=limit_ms, is_timing=True)


def require_no_insufficient(window: Window) -> Figure:
    return Figure("insufficient", window.count_insufficient(), maximum=0)


def require_no_backlog(window: Window) -> Figure:
    """Compare the median latency of the last tenth of the maps with that of the first."""
    tenth = max(len(window.frames) // 10, 1)
    drift = np.median(window.latencies_ms[-tenth:]) - np.median(window.latencies_ms[:tenth])
    return Figure("drift ms", float(drift), maximum=MAX_DRIFT_MS, is_timing=True)


def require_settling(event_times: Sequence[float], window: Window) -> Figure:
    """Find how long after the latest of `event_times` a map still arrived past the deadline."""
    times = window.arrival_times.max(axis=0)[window.latencies_ms > DEADLINE_MS]
    events = np.array(event_times)
    delays = times - events[np.maximum(np.searchsorted(events, times) - 1, 0)]
    return Figure("s until under 200 ms", delays.max(initial=0), maximum=2, is_timing=True)


def require_only_insufficient(start_time: float, end_time: float, window: Window) -> Figure:
    """Check the maps that were both measured and published between the two times."""
    outage = window.select(start_time, end_time)
    published = outage.arrival_times.min(axis=0) < end_time
    statuses = [
        item.status for item in outage.iterate_maps() if published[item.frame - outage.frames.start]
    ]
    share = statuses.count("insufficient") / max(len(statuses), 1)
    return Figure("insufficient share", share, minimum=1)


def require_silence(start_time: float, end_time: float, window: Window) -> Figure:
    """Check that no client got a map that was both measured and published between the times."""
    outage = Window(window.history, list(window.history.deliveries), start_time, end_time)
    count = int((outage.arrival_times.min(axis=0) < end_time).sum())
    return Figure("published meanwhile", count, maximum=0)


def require_drain_rate(end_time: float, window: Window, minimum: float = 2) -> Figure:
    """Measure from `end_time`, so recovery counts too, until a map meets the deadline again."""
    times = window.arrival_times.max(axis=0)
    is_backlog = times > end_time
    is_backlog &= np.cumsum(is_backlog & (window.latencies_ms <= DEADLINE_MS)) == 0
    backlog = times[is_backlog]
    elapsed_s = backlog.max() - end_time if len(backlog) else np.inf
    rate = len(backlog) * window.history.frame_period_s / elapsed_s
    return Figure("drain x real time", rate, minimum=minimum, is_timing=True)


def require_acknowledged_used(start_time: float, end_time: float, window: Window) -> Figure:
    """Check the valid measurements that were both taken and acknowledged between the times."""
    unsaved, radios = window.select(start_time, end_time), window.history.radios
    is_owed = window.history.get_acknowledgement_times(unsaved.frames) < end_time
    is_owed &= radios.flags[radios.get_rows(unsaved.frames)] & VALID != 0
    used_count = sum(
        is_owed[item.frame - unsaved.frames.start, item.list_contributors()].sum()
        for item in unsaved.iterate_maps()
        if item.status != "insufficient"
    )
    return Figure("acknowledged used share", used_count / max(is_owed.sum(), 1), minimum=1)


def count_acknowledgements(window: Window, receiver_id: int, start: float, end: float) -> int:
    """Count the measurements that were both taken and acknowledged between two times."""
    times = window.history.get_acknowledgement_times(window.select(start, end).frames)
    return int((times[:, receiver_id] < end).sum())


def count_contributions(window: Window, receiver_ids: Sequence[int]) -> int:
    ids = set(receiver_ids)
    return sum(not ids.isdisjoint(item.list_contributors()) for item in window.iterate_maps())


def measure_restart_delay(window: Window, receiver_id: int, started_at: float) -> float:
    """Return the seconds from `started_at` until subscribers hold a map with the receiver."""
    after = window.select(started_at - 0.5, started_at + 60)
    times = after.arrival_times.max(axis=0)
    for item in after.iterate_maps():
        delay_s = times[item.frame - after.frames.start] - started_at
        if delay_s > 0 and receiver_id in item.list_contributors():
            return float(delay_s)
    return np.inf
