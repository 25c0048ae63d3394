"""The receivers' reports that a coordinator has read, but not yet applied. No I/O.

A coordinator that starts gets two reports per receiver at once, and compares each new matrix with
all others. One step for 10,000 receivers would outlast its lease. An aggregator asks no receiver
with a new matrix until `get_applied_count` covers that report.
"""

from collections import Counter
from collections.abc import Iterator

from spectrum_watch.configuration import NodeId
from spectrum_watch.protocol.fusion import Health

MAX_STEP_CHANGE_COUNT = 64

Changes = dict[int, Health | None]
"""As in `Membership.changes`."""


class PendingChanges:
    def __init__(self) -> None:
        self._changes: dict[NodeId, Changes] = {}
        """By aggregator, oldest first. A receiver's later report replaces its earlier one."""
        self._read_counts: Counter[NodeId] = Counter()
        self._applied_counts: Counter[NodeId] = Counter()

    def __bool__(self) -> bool:
        return bool(self._changes)

    def get_applied_count(self, aggregator: NodeId) -> int:
        """Return `Poll.membership_count`."""
        counts = self._applied_counts if aggregator in self._changes else self._read_counts
        return counts[aggregator]

    def add_changes(self, aggregator: NodeId, changes: Changes) -> None:
        """Call for every `Membership`, even one without changes."""
        if changes:
            self._applied_counts[aggregator] = self.get_applied_count(aggregator)
            self._changes.setdefault(aggregator, {}).update(changes)
        self._read_counts[aggregator] += 1

    def remove_aggregator(self, aggregator: NodeId) -> None:
        for table in self._changes, self._read_counts, self._applied_counts:
            table.pop(aggregator, None)

    def take_changes(self) -> Iterator[tuple[NodeId, Changes]]:
        """Yield one step's share. The caller applies all of it before it polls."""
        free_count = MAX_STEP_CHANGE_COUNT
        while self._changes and free_count:
            aggregator, changes = next(iter(self._changes.items()))
            taken = {key: changes.pop(key) for key in list(changes)[:free_count]}
            free_count -= len(taken)
            if not changes:
                del self._changes[aggregator]
            yield aggregator, taken
