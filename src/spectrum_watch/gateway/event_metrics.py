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
from spectrum_watch.gateway.gateway import Gateway
from spectrum_watch.protocol.bitmaps import convert_to_bitmap, iterate_bits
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


def encode_event_counts(gateway: Gateway, now: float) -> bytes:
    """A scrape pauses the map stream, so nodes with equal counts share one encoding."""
    chunks = [_HEADER]
    for node, counts in _collect_counts(gateway, now).items():
        samples = _encode_samples(node.partition("-")[0], tuple(counts.items()))
        chunks.append(samples.replace(b'node=""', f'node="{node}"'.encode()))
    return b"".join(chunks)


def _collect_counts(gateway: Gateway, now: float) -> dict[str, Mapping[str, int]]:
    follower = gateway.log.follower
    counts: dict[str, Mapping[str, int]] = {str(gateway.node): follower.counters}
    coordinators, connected = follower.get_coordinators(now), 0
    for number, status in coordinators.items():
        counts[f"coordinator-{number}"] = status.counters
        connected |= convert_to_bitmap(status.connected)
    for number, holder in enumerate(follower.holders):
        if holder.status is not None and holder.is_reachable(now):
            counts[f"holder-{number}"] = holder.status.counters
    # A status omits the receivers without events.
    counts |= {f"receiver-{number}": {} for number in iterate_bits(connected)}
    follower.fleet_counters.merge_statuses(coordinators.values())
    return counts | {name: item.counts for name, item in follower.fleet_counters.processes.items()}


@lru_cache(maxsize=4096)
def _encode_samples(role: str, counts: tuple[tuple[str, int], ...]) -> bytes:
    prefix = "" if role in _UNPREFIXED_ROLES else f"{role}_"
    values = {prefix + event: 0 for event in LINK_EVENTS + ROLE_EVENTS.get(role, ())}
    values |= {prefix + event.removeprefix(prefix): count for event, count in counts}
    return generate_latest(_NodeCollector(values)).removeprefix(_HEADER)


_HEADER = generate_latest(_NodeCollector({}))
