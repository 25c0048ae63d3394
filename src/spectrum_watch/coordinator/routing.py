"""Which receivers a coordinator reaches, and through which aggregator. No I/O.

Every receiver has links to two aggregators, and is assigned to exactly one. It leaves its primary
link when that is closed, silent or slow or its aggregator lags, and returns once probes have shown
it sound for a backoff.
"""

import math
from collections import defaultdict, deque
from dataclasses import dataclass
from statistics import median_low
from typing import Any

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.configuration import MAX_RECEIVER_COUNT, Configuration, NodeId, Role
from spectrum_watch.coordinator.delays import FleetDelays, LinkDelays
from spectrum_watch.coordinator.pending_changes import Changes
from spectrum_watch.coordinator.roster import Roster
from spectrum_watch.coordinator.silence import PEAK_DECAY_S, SilenceDetector
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.bitmap_arrays import pack_flags, unpack_flags, unpack_ids
from spectrum_watch.protocol.deadlines import NORMAL
from spectrum_watch.protocol.fusion import DELAY_FIELDS, Membership
from spectrum_watch.recovery.kernels.algebra import Integers, compile_entry_point

SLOW_FACTOR = 3
"""A link is slow if its delay exceeds this multiple of the typical aggregator's median, and half
of the latency budget, for that same time. So an overload of the whole fleet moves nobody."""
MIN_BACKOFF_S, MAX_BACKOFF_S = 0.25, 8.0
"""A receiver returns at once after its first move. Each further one doubles the backoff."""
STABLE_PERIOD_S = 10.0
"""A move after this long on the primary link counts as the first."""
UNSTABLE_DISCONNECT_COUNT = 3
"""An aggregator's link is unstable while it has closed this often within `STABLE_PERIOD_S`."""
_MEAN_WEIGHT = 1 / 16
LAGGING_FACTOR, LAGGING_BUDGET_FRACTION, LAGGING_TIME_S = 1.5, 0.1, 0.4
"""An aggregator lags if its median delay, averaged over this time, exceeds the typical one's both
by this factor and by this much. Its links are seldom slow for long, but they set the fleet's round
trip, and many are suspect."""
MAX_LAGGING_FRACTION = 0.12
"""Of the aggregators, whose receivers the others can take on without lagging themselves."""
STEP_COUNT = 4
"""A link's delay can span this many steps of its aggregator, and a poll's at least one."""

_RECEIVER_TYPE = np.dtype(
    [
        ("sample_s", np.float64),  # These three describe the assigned link.
        ("delay_s", np.float64),
        ("mean_s", np.float64),
        ("probe_delay_s", np.float64),  # Of the primary link, while it is not assigned.
        ("fast_at", np.float64),  # When the assigned link was last fast.
        ("faulty_at", np.float64),  # When the primary link was last faulty.
        ("backoff_s", np.float64),
    ]
)


@dataclass(slots=True)
class _AggregatorView:
    members: int = 0
    """The receivers that are connected."""
    primaries: int = 0
    """The members that prefer this aggregator."""
    median_delay_s: float | None = None
    mean_delay_s: float = 0.0
    """The recent mean of `median_delay_s`."""
    median_sample_s: float = 0.0
    """Unlike a delay, a sample does not grow while its receiver is cut off."""
    path_delay_s: float = 0.0
    overhead_s: float = 0.0
    """The poll's round trip and the wait for a tick, which the links' delays include."""
    is_congested: bool = False


class Routing:
    """Every set of receivers is a bitmap. Aggregators are named by their ids."""

    def __init__(self, configuration: Configuration) -> None:
        self.configuration = configuration
        self._budget_s = configuration.timing.latency_budget_ms / 1000
        self._views: dict[int, _AggregatorView] = {}
        self._disconnect_times: dict[int, deque[float]] = {}
        self._receivers = np.zeros(MAX_RECEIVER_COUNT, _RECEIVER_TYPE)
        self._owners = np.full(MAX_RECEIVER_COUNT, -1)
        self._usable: frozenset[int] = frozenset()
        self._is_stale = False
        self._judged_at = self._peak_s = 0.0
        """The typical aggregator's longest recent median round trip. Starved ones take turns."""
        self._displaced = 0
        """The receivers that prefer their backup links."""
        self.silence = SilenceDetector(self._budget_s)
        self.delays = FleetDelays(self._budget_s)
        self.assignments: dict[NodeId, int] = {}
        """By usable aggregator. It is replaced, never modified."""
        self.queueing_s = 0.0
        """By how much the median receiver's delay exceeds that of its path."""
        self.connected = 0
        """The union of `assignments`, in the roster or not."""
        self.linked = 0
        """The receivers with a link to any aggregator, usable or not. The rest are offline."""
        self.stably_connected = 0
        """Those of `connected` that it also reaches without an unstable link."""

    @property
    def aggregator_count(self) -> int:
        """The connected ones, usable or not."""
        return len(self._views)

    @property
    def suspects(self) -> int:
        return self.delays.suspects[NORMAL] & self.connected

    @property
    def path_delay_s(self) -> float:
        return median_low([view.path_delay_s for view in self._list_busy_views()] or [0.0])

    @property
    def answer_queueing_s(self) -> float:
        """Like `queueing_s`, but from answers, so that receivers that are cut off add nothing."""
        views = self._list_busy_views()
        return median_low([x.median_sample_s - x.path_delay_s for x in views] or [0.0])

    @property
    def is_congested(self) -> bool:
        return median_low([view.is_congested for view in self._list_busy_views()] or [False])

    def add_aggregator(self, aggregator: int) -> None:
        self._views[aggregator] = _AggregatorView()
        self.silence.add_peer(aggregator)

    def remove_aggregator(self, aggregator: int, now: float) -> None:
        del self._views[aggregator]
        self.silence.remove_peer(aggregator)
        self._disconnect_times.setdefault(aggregator, deque(maxlen=UNSTABLE_DISCONNECT_COUNT))
        self._disconnect_times[aggregator].append(now)
        self._is_stale = True

    def get_probed(self, aggregator: int) -> int:
        """Return `Assignment.probed`."""
        return self._views[aggregator].primaries & self._displaced

    def list_slow_aggregators(self) -> list[int]:
        """Return the connected aggregators that most of their receivers have left."""
        return [
            key
            for key, view in self._views.items()
            if 2 * (view.primaries & self._displaced).bit_count() > view.primaries.bit_count()
        ]

    def list_round_trips_ms(self, receivers: int) -> dict[int, int]:
        ids = unpack_ids(self.connected & receivers)
        values_ms = np.rint(1000 * self._receivers["mean_s"][ids]).astype(int)
        return dict(zip(ids.tolist(), values_ms.tolist(), strict=True))

    def apply_changes(self, aggregator: int, changes: Changes) -> None:
        view, changed = self._views[aggregator], 0
        for receiver_id, health in changes.items():
            bit = 1 << receiver_id
            if (health is None) == bool(view.members & bit):
                view.members ^= bit
                changed |= bit
        if changed:
            self._update_primaries(changed)

    def apply_delays(self, aggregator: int, membership: Membership, now: float) -> None:
        self.silence.record_answer(aggregator, now)
        if membership.poll_sent_at is not None:
            view = self._views[aggregator]
            view.path_delay_s, view.is_congested = membership.path_delay_s, membership.is_congested
            poll_delay_s = max(now - membership.poll_sent_at, 0.0)
            view.overhead_s = poll_delay_s + membership.pacing_wait_s
            self._record_delays(aggregator, membership.delays, poll_delay_s)

    def judge_links(self, roster: Roster, now: float) -> None:
        """Call at each poll."""
        delays_s = [(x.median_delay_s or 0) - x.path_delay_s for x in self._list_busy_views()]
        self.queueing_s = median_low(delays_s or [0.0])
        count = self.linked.bit_length()
        receivers, is_connected = self._receivers[:count], unpack_flags(self.connected, count)
        is_enabled = unpack_flags(self.connected & roster.enabled, count)
        if is_enabled.any():
            self.delays.update_delays(self._get_link_delays(count), is_enabled, roster.quorum, now)
        else:
            self.delays.record_empty_fleet(has_aggregator=bool(self.assignments))
        receivers["mean_s"] += _MEAN_WEIGHT * (receivers["sample_s"] - receivers["mean_s"])
        medians_s = [view.median_delay_s for view in self._views.values() if view.median_delay_s]
        lagging = self._find_lagging_primaries(now - self._judged_at)
        decay, self._judged_at = math.exp((self._judged_at - now) / PEAK_DECAY_S), now
        samples_s = [view.median_sample_s for view in self._views.values() if view.median_delay_s]
        self._peak_s = max(decay * self._peak_s, median_low(samples_s or [0.0]))
        usual_s = max(self._peak_s, median_low(medians_s or [0.0]))
        limit_s = max(self._budget_s / 2, SLOW_FACTOR * usual_s)
        receivers["fast_at"][(receivers["delay_s"] <= limit_s) | ~is_connected] = now
        slow = pack_flags(receivers["fast_at"] < now - limit_s)
        sound = self._get_usable_primaries() & pack_flags(receivers["probe_delay_s"] <= limit_s)
        sound &= ~lagging
        receivers["faulty_at"][unpack_flags(self._displaced & ~sound, count)] = now
        rested = pack_flags(receivers["faulty_at"] + receivers["backoff_s"] <= now)
        returning = self._displaced & sound & (rested | slow)
        if leaving := (slow | lagging) & ~self._displaced:
            self._displace_receivers(leaving & self._get_usable_backups(), now)
        self._displaced &= ~returning
        self._is_stale |= bool(returning or self.stably_connected != self.connected)

    def update_assignments(self, unreachable: frozenset[int], now: float) -> bool:
        """Return whether they have changed. The solvers lack the `unreachable` aggregators."""
        usable = self.silence.responsive - unreachable
        if not self._is_stale and usable == self._usable:
            return False
        previous, self._usable, self._is_stale = self.assignments, usable, False
        primaries, backups = self._get_usable_primaries(), self._get_usable_backups()
        self._displace_receivers(self.connected & backups & ~primaries, now)
        self._displaced &= backups
        assignments, self.connected, self.linked, self.stably_connected = {}, 0, 0, 0
        for key, view in self._views.items():
            self.linked |= view.members
            if key not in usable:
                continue
            preferred = view.primaries & ~self._displaced
            assigned = preferred | view.members & ~view.primaries & (self._displaced | ~primaries)
            assignments[NodeId(Role.AGGREGATOR, key)] = assigned & ~self.connected
            self.connected |= assigned
            self.stably_connected |= view.members * self._is_stable(key, now)
        if assignments == previous:
            return False
        self.assignments = assignments
        for node, assigned in assignments.items():
            ids = unpack_ids(assigned & ~previous.get(node, 0))
            self._owners[ids] = node.number
            self._receivers["delay_s"][ids] = self._receivers["sample_s"][ids] = 0
        return True

    def _get_link_delays(self, count: int) -> LinkDelays:
        """Slow links are attributed to their aggregator, as far as its polls are slow too."""
        receivers, owners = self._receivers[:count], self._owners[:count]
        table_s = np.zeros((2, max([owners.max(), *self._views]) + 1))
        usual_s = median_low(
            [view.median_delay_s or 0.0 for view in self._list_busy_views()] or [0.0]
        )
        for key, view in self._views.items():
            excess_s = max((view.median_delay_s or 0.0) - usual_s, 0)
            steps_s = STEP_COUNT * self.silence.get_recent_delay_s(key)
            table_s[:, key] = view.overhead_s, min(2 * excess_s, steps_s)
        overheads_s, server_delays_s = table_s[:, owners]
        samples_s, delays_s = receivers["sample_s"], receivers["delay_s"]
        return LinkDelays(samples_s, delays_s, overheads_s, server_delays_s, self.path_delay_s)

    def _find_lagging_primaries(self, elapsed_s: float) -> int:
        """Update each `mean_delay_s`. Return the primaries of the aggregators that lag the most."""
        weight = 1 - math.exp(-elapsed_s / LAGGING_TIME_S)
        views = {
            key: x for key, x in self._views.items() if key in self._usable and x.median_delay_s
        }
        for view in views.values():
            # With the limit, neither a past outage nor an overload of the fleet singles one out.
            delay_s = min(view.median_delay_s or 0.0, self._budget_s)
            view.mean_delay_s += weight * (delay_s - view.mean_delay_s)
        if not (max_count := int(MAX_LAGGING_FRACTION * len(views))):
            return 0
        usual_s = median_low(view.mean_delay_s for view in views.values())
        limit_s = max(LAGGING_FACTOR * usual_s, usual_s + LAGGING_BUDGET_FRACTION * self._budget_s)
        if not (keys := [key for key, view in views.items() if view.mean_delay_s > limit_s]):
            return 0
        bypassed = set(self.list_slow_aggregators())
        others = sorted(set(keys) - bypassed, key=lambda key: (-views[key].mean_delay_s, key))
        chosen = bypassed.intersection(keys).union(others[: max(max_count - len(bypassed), 0)])
        return sum(views[key].primaries for key in chosen)

    def _update_primaries(self, receivers: int) -> None:
        """A receiver whose primary changes with the list of aggregators also changes a link."""
        primaries: defaultdict[int, int] = defaultdict(int)
        for receiver_id in unpack_ids(receivers).tolist():
            primaries[self.configuration.get_primary_aggregator(receiver_id)] |= 1 << receiver_id
        for key, view in self._views.items():
            view.primaries = view.primaries & ~receivers | view.members & primaries[key]
        self._is_stale = True

    def _record_delays(self, aggregator: int, data: bytes, poll_delay_s: float) -> None:
        """A task crosses the aggregator as a poll does, so that delay adds to each link's."""
        if len(data) % np.dtype(DELAY_FIELDS).itemsize:
            raise ProtocolError(f"{len(data)} bytes are no array of delays")
        view = self._views[aggregator]
        median_s, view.median_sample_s = _store_delays(
            np.frombuffer(data, DELAY_FIELDS),
            poll_delay_s,
            self._owners,
            aggregator,
            self._receivers,
        )
        view.median_delay_s = median_s if data else None

    def _displace_receivers(self, receivers: int, now: float) -> None:
        if not (added := receivers & ~self._displaced):
            return
        self._displaced, self._is_stale = self._displaced | added, True
        ids, table = unpack_ids(added), self._receivers
        backoffs_s = table["backoff_s"][ids]
        is_repeated = now < table["faulty_at"][ids] + backoffs_s + STABLE_PERIOD_S
        is_repeated &= table["faulty_at"][ids] > 0
        table["backoff_s"][ids] = (2 * backoffs_s).clip(MIN_BACKOFF_S, MAX_BACKOFF_S) * is_repeated
        table["faulty_at"][ids], table["probe_delay_s"][ids] = now, table["delay_s"][ids]

    def _get_usable_primaries(self) -> int:
        return sum(self._views[key].primaries for key in self._usable if key in self._views)

    def _get_usable_backups(self) -> int:
        backups = 0
        for key, view in self._views.items():
            backups |= (view.members & ~view.primaries) * (key in self._usable)
        return backups

    def _list_busy_views(self) -> list[_AggregatorView]:
        busy = {node.number for node, assigned in self.assignments.items() if assigned}
        return [view for key, view in self._views.items() if key in busy]

    def _is_stable(self, aggregator: int, now: float) -> bool:
        times = self._disconnect_times.get(aggregator, deque())
        return len(times) < UNSTABLE_DISCONNECT_COUNT or times[0] <= now - STABLE_PERIOD_S


@compile_entry_point
def _store_delays(
    delays: NDArray[np.void],
    poll_delay_s: float,
    owners: Integers,
    aggregator: int,
    receivers: NDArray[np.void],
) -> tuple[float, float]:
    """Return the upper median of all delays, and the lower one of the assigned links' samples."""
    values_ms, count = np.empty((2, len(delays)), np.int64), 0
    for index in range(len(delays)):
        link: Any = delays[index]
        receiver: Any = receivers[link.id % MAX_RECEIVER_COUNT]
        values_ms[0, index], delay_s = link.delay_ms, link.delay_ms / 1000 + poll_delay_s
        if owners[link.id % MAX_RECEIVER_COUNT] == aggregator:
            receiver.sample_s, receiver.delay_s = link.sample_ms / 1000 + poll_delay_s, delay_s
            values_ms[1, count] = link.sample_ms
            count += 1
        else:
            receiver.probe_delay_s = delay_s
    median_delay_s = _select_value(values_ms[0], len(delays) // 2) / 1000 + poll_delay_s
    median_sample_s = _select_value(values_ms[1, :count], (count - 1) // 2) / 1000 + poll_delay_s
    return median_delay_s, median_sample_s if count else 0.0


@compile_entry_point
def _select_value(values: Integers, rank: int) -> int:
    """Return the 16-bit value with `rank`, bit by bit. Numba's sort mispredicts its branches."""
    result = 0
    for bit in range(15, -1, -1):
        count = 0
        for index in range(len(values)):
            count += values[index] < result | 1 << bit
        result |= (count <= rank) << bit
    return result


def compile_routing_kernel() -> None:
    receivers = np.zeros(0, _RECEIVER_TYPE)
    _store_delays(np.frombuffer(b"", DELAY_FIELDS), 0.0, np.zeros(0, np.int64), 0, receivers)
