"""What the receivers say about themselves, and whether more of them are still arriving. No I/O."""

from collections import Counter, deque
from collections.abc import Mapping

from msgspec.structs import replace

from spectrum_watch.configuration import Configuration, NodeId, Role
from spectrum_watch.coordinator.duplicates import MatrixHistory
from spectrum_watch.coordinator.fleet_summary import FleetSummary
from spectrum_watch.coordinator.pending_changes import Changes
from spectrum_watch.coordinator.roster import Roster
from spectrum_watch.protocol.bitmap_arrays import unpack_ids
from spectrum_watch.protocol.bitmaps import convert_to_bitmap, iterate_bits, iterate_ids
from spectrum_watch.protocol.control import PAGE_SIZE, CoordinatorStatus, ProcessCounters
from spectrum_watch.protocol.fusion import Health
from spectrum_watch.protocol.records import Exclusion, MapRecord, Status
from spectrum_watch.protocol.versions import group_versions

STABILITY_PERIOD_S = 1.0
"""Longer than the longest delay between a running node's attempts to connect."""

LATE_SAMPLE_COUNT = 500
"""The maps over which each receiver's share of `late` exclusions is measured."""
MIN_REPORTED_LATE_SHARE = 0.5

_SLOW_PROBLEM = "late for most maps: its link or machine is too slow"
_SILENT_RADIO_PROBLEM = "late for most maps: its radio connects, but sends no current measurements"


class FleetHealth:
    """Every set of receivers is a bitmap."""

    def __init__(self, configuration: Configuration) -> None:
        self._reports: dict[NodeId, dict[int, Health]] = {}
        """The latest report on each link, by aggregator and receiver id."""
        self._assignments: Mapping[NodeId, int] = {}
        self._receivers: dict[int, Health] = {}
        """The report on the link to which each receiver is assigned, or was last."""
        self.aggregator_counters: dict[NodeId, dict[str, int]] = {}
        self._with_counters = 0
        """The receivers that have ever reported an event."""
        self._receiver_counters: dict[int, tuple[str, ProcessCounters]] = {}
        """Their items of `CoordinatorStatus.fleet_counters`."""
        self._late_counts: Counter[int] = Counter()
        self._map_count = 0
        self._late_sample = self._late_counts.copy(), 1
        """Those two at the end of the last complete sample."""
        self.matrices = MatrixHistory()
        self._compared: int | None = None
        self._summary = FleetSummary(configuration.receivers)
        self._summarized = self._updated = 0
        """The receivers that were connected at the last status, and those with a later report."""
        self._link_counts: deque[tuple[float, int]] = deque()
        self._with_matrix = 0
        self.sending = 0
        """The receivers whose radios were sending at their last report."""
        self.sending_valid = 0
        """Those of them whose latest measurements were not all invalid."""
        self._advanced = 0
        """The receivers whose `idle_radio_end_frame` has changed since `take_active_radios`."""
        self.with_radio = 0
        """`sending`, and the receivers whose radios were connected and may start at any frame."""
        self.duplicates = 0
        """Receivers with the matrix of a lower id. Their terms would break the null law."""
        self.is_membership_stable = False
        """Whether the roster is complete, or its links have not grown in number for a while."""
        self.is_startup_complete = False
        """Whether a quorum has been stable at some time since this coordinator started."""

    @property
    def is_starting(self) -> bool:
        """While set, no frame advances: a backlog must not close with the first 60% to connect."""
        return not (self.is_startup_complete or self.is_membership_stable)

    def apply_changes(self, aggregator: NodeId, changes: Changes) -> None:
        reports = self._reports.setdefault(aggregator, {})
        assigned = self._assignments.get(aggregator, 0)
        for receiver_id, health in changes.items():
            if health is None:
                reports.pop(receiver_id, None)
                continue
            reports[receiver_id] = health
            if assigned >> receiver_id & 1:
                self._apply_health(receiver_id, health)

    def remove_aggregator(self, aggregator: NodeId) -> None:
        self._reports.pop(aggregator, None)
        self.aggregator_counters.pop(aggregator, None)

    def follow_assignments(self, assignments: Mapping[NodeId, int]) -> None:
        """Describe each receiver by the link that carries its answers.

        Reports are ordered only within one link, so the latest to arrive need not be the newest.
        """
        previous, self._assignments = self._assignments, assignments
        if assignments is not previous:
            for aggregator, assigned in assignments.items():
                if added := assigned & ~previous.get(aggregator, 0):
                    reports = self._reports[aggregator]
                    for receiver_id in unpack_ids(added).tolist():
                        self._apply_health(receiver_id, reports[receiver_id])

    def _apply_health(self, receiver_id: int, health: Health) -> None:
        if (previous := self._receivers.get(receiver_id)) == health:
            return
        previous = previous or Health(None, None, {})
        self._receivers[receiver_id] = health
        self._updated |= 1 << receiver_id
        if health.counters or receiver_id in self._receiver_counters:
            self._with_counters |= 1 << receiver_id
            counters = ProcessCounters(health.instance, health.counters)
            self._receiver_counters[receiver_id] = f"{Role.RECEIVER}-{receiver_id}", counters
        self.sending &= ~(1 << receiver_id)
        self.sending |= health.is_radio_sending << receiver_id
        if previous.idle_radio_end_frame != health.idle_radio_end_frame:
            self._advanced |= 1 << receiver_id
        is_valid = health.is_radio_sending and not health.is_radio_invalid
        self.sending_valid &= ~(1 << receiver_id)
        self.sending_valid |= is_valid << receiver_id
        self.with_radio &= ~(1 << receiver_id)
        self.with_radio |= (health.is_radio_sending or health.is_radio_connected) << receiver_id
        if previous.fingerprint != health.fingerprint:
            self._compared = None
        self._with_matrix &= ~(1 << receiver_id)
        if health.fingerprint is not None:
            self._with_matrix |= 1 << receiver_id
            self.matrices.set_fingerprints(
                receiver_id, health.fingerprint, health.previous_fingerprints
            )

    def update_state(self, connected: int, roster: Roster, now: float) -> None:
        enabled = connected & roster.enabled & self._with_matrix
        if enabled != self._compared:
            self._compared, self.duplicates = enabled, self.matrices.find_duplicates(enabled)
        counts = self._link_counts
        link_count = enabled.bit_count() + (enabled & self.sending).bit_count()
        if not counts or counts[-1][1] != link_count:
            counts.append((now, link_count))
        while len(counts) > 1 and counts[1][0] <= now - STABILITY_PERIOD_S:
            counts.popleft()
        self.is_membership_stable = link_count == 2 * roster.enabled.bit_count() or (
            counts[0][0] <= now - STABILITY_PERIOD_S and link_count <= counts[0][1]
        )
        if self.is_membership_stable and enabled.bit_count() >= roster.quorum:
            self.is_startup_complete = True

    def take_active_radios(self) -> int:
        """Return `sending`, and the radios that have sent or skipped frames since the last call."""
        advanced, self._advanced = self._advanced, 0
        return self.sending | advanced

    def count_late_receivers(self, records: list[MapRecord]) -> None:
        for record in records:
            if record.status is not Status.INSUFFICIENT:
                self._late_counts.update(iterate_ids(dict(record.excluded).get(Exclusion.LATE, ())))
                self._map_count += 1
        if self._map_count >= LATE_SAMPLE_COUNT:
            self._late_sample = self._late_counts, self._map_count
            self._late_counts, self._map_count = Counter(), 0

    def list_counters(
        self,
        connected: int,
        solver_counters: dict[NodeId, dict[str, int]],
        peer_instances: Mapping[NodeId, int],
    ) -> dict[str, ProcessCounters]:
        """Return each node's own counts. A total would fall whenever one of its nodes restarts."""
        counters = {
            str(node): ProcessCounters(peer_instances.get(node, 0), counts)
            for node, counts in (self.aggregator_counters | solver_counters).items()
        }
        ids = unpack_ids(connected & self._with_counters).tolist()
        counters.update(map(self._receiver_counters.__getitem__, ids))
        return counters

    def add_reports(
        self, status: CoordinatorStatus, connected: int, peer_versions: Mapping[NodeId, str]
    ) -> CoordinatorStatus:
        """Return `status` with what the `connected` receivers and the aggregators report."""
        summary = self._summary
        for key in unpack_ids(connected & self._updated | connected ^ self._summarized).tolist():
            summary.set_report(key, self._receivers.get(key) if connected >> key & 1 else None)
        self._summarized, self._updated = connected, 0
        faults = summary.conditions.find_faults()
        kinds = {key: fault.kind for key, fault in faults.items()}
        lagging, (late_counts, map_count) = convert_to_bitmap(status.lagging), self._late_sample
        problems = {
            key: _SLOW_PROBLEM if lagging >> key & 1 else _SILENT_RADIO_PROBLEM
            for key in unpack_ids(connected & (lagging | ~self.sending)).tolist()
            if late_counts.get(key, 0) >= MIN_REPORTED_LATE_SHARE * map_count
        }
        problems |= {key: fault.description for key, fault in faults.items()}
        problems |= summary.problems
        for receiver_id in iterate_bits(self.duplicates):
            problems[receiver_id] = "another receiver has the same matrix, or nearly the same"
            kinds[receiver_id] = "duplicate_matrix"
        page = range(status.page_index * PAGE_SIZE, (status.page_index + 1) * PAGE_SIZE)
        offsets_ms = summary.clock_offsets_ms
        return replace(
            status,
            versions=group_versions(peer_versions, summary.list_versions()),
            problems=problems,
            late_shares={
                key: 1000 * late_counts[key] // map_count / 1000
                for key in page
                if key in late_counts
            },
            radio_faults=kinds,
            clock_offsets_ms={key: offsets_ms[key] for key in page if key in offsets_ms},
        )
