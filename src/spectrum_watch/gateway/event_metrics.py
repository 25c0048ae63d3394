"""The counter `spectrum_watch_events_total`, with a series for each event that a node can have.

Prometheus's `increase` misses the first event of a series that appears with it, so each starts
at 0. A node whose counts are unknown has no series: a 0 would look like a restart.
"""

from collections.abc import Iterator, Mapping
from functools import lru_cache

from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, Metric
from prometheus_client.registry import Collector

from spectrum_watch.configuration import Role
from spectrum_watch.protocol.ingest import RefusalReason

LINK_EVENTS = "duplicate_identities", "link_timeouts", "refused_connections", "refused_settings"
ROLE_EVENTS: dict[str, tuple[str, ...]] = {
    Role.RECEIVER: (
        *("damaged_measurements", "disk_errors", "malformed_requests"),
        *(f"refused_{reason}" for reason in RefusalReason),
    ),
    Role.AGGREGATOR: ("malformed_answers", "stale_assignments"),
    Role.SOLVER: ("refused_sums", "restarted_attempts", "stale_orders"),
    Role.COORDINATOR: ("candidacies", "elections", "recovered_maps", "repeated_attempts"),
    Role.HOLDER: (
        *("completed_scrubs", "corrupt_databases", "damaged_blocks"),
        *("read_errors", "write_errors"),
    ),
    Role.GATEWAY: ("holder_reads", "request_timeouts"),
}
_UNPREFIXED_ROLES = Role.HOLDER, Role.GATEWAY


class _NodeCollector(Collector):
    def __init__(self, counts: Mapping[str, int]) -> None:
        self._counts = counts

    def collect(self) -> Iterator[Metric]:
        name, description = "spectrum_watch_events", "Events since the node started."
        family = CounterMetricFamily(name, description, labels=["node", "event"])
        for event, count in self._counts.items():
            family.add_metric(["", event], count)
        yield family


def encode_event_counts(counts_by_node: Mapping[str, Mapping[str, int]]) -> bytes:
    """Nodes with equal counts share one encoding."""
    chunks = [_HEADER]
    for node, counts in counts_by_node.items():
        samples = _encode_samples(node.partition("-")[0], tuple(counts.items()))
        chunks.append(samples.replace(b'node=""', f'node="{node}"'.encode()))
    return b"".join(chunks)


@lru_cache(maxsize=4096)
def _encode_samples(role: str, counts: tuple[tuple[str, int], ...]) -> bytes:
    prefix = "" if role in _UNPREFIXED_ROLES else f"{role}_"
    values = {prefix + event: 0 for event in LINK_EVENTS + ROLE_EVENTS.get(role, ())}
    values |= {prefix + event.removeprefix(prefix): count for event, count in counts}
    return generate_latest(_NodeCollector(values)).removeprefix(_HEADER)


_HEADER = generate_latest(_NodeCollector({}))
