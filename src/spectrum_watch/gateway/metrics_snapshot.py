"""Reads a gateway's state for one scrape. Only this part of a scrape runs on the event loop."""

import time
from collections.abc import Mapping
from itertools import chain

import msgspec

from spectrum_watch.configuration import Role
from spectrum_watch.gateway.certificate_expiry import read_expiries
from spectrum_watch.gateway.fleet import build_fleet
from spectrum_watch.gateway.follower import Follower
from spectrum_watch.gateway.gateway import Gateway
from spectrum_watch.gateway.metrics import MetricsSnapshot
from spectrum_watch.gateway.status import build_status
from spectrum_watch.gateway.tasks import iterate_batches
from spectrum_watch.protocol.bitmaps import convert_to_bitmap, convert_to_ranges, iterate_ids


async def encode_snapshot(gateway: Gateway, now: float) -> bytes:
    """Return a `MetricsSnapshot` as MessagePack, which encodes much faster than a pickle."""
    log, follower = gateway.log, gateway.log.follower
    fleet, counts = await build_fleet(gateway, now), await _collect_counts(follower, now)
    expiries = read_expiries(gateway.cluster, gateway.node, log.settings.trust.authorities)
    snapshot = MetricsSnapshot(
        unix_time=time.time(),
        status=build_status(gateway, now),
        fleet=fleet,
        histograms=follower.traces.histograms,
        aggregators=[node.number for node in log.list_servers(Role.AGGREGATOR)],
        solvers=[node.number for node in log.list_servers(Role.SOLVER)],
        frame_counts=follower.tail.frame_counts,
        recovered_count=follower.tail.recovered_count,
        expiry_times={name: expiry.timestamp() for name, expiry in expiries.items()},
        latency_budget_s=log.configuration.timing.latency_budget_ms / 1000,
        event_counts={str(gateway.node): follower.counters} | counts,
    )
    return msgspec.msgpack.encode(snapshot)


async def _collect_counts(follower: Follower, now: float) -> dict[str, Mapping[str, int]]:
    counts: dict[str, Mapping[str, int]] = {}
    coordinators, connected = follower.get_coordinators(now), 0
    for number, status in coordinators.items():
        counts[f"coordinator-{number}"] = status.counters
        connected |= convert_to_bitmap(status.connected)
    for number, holder in enumerate(follower.holders):
        if holder.status is not None and holder.is_reachable(now):
            counts[f"holder-{number}"] = holder.status.counters
    # A status omits the receivers without events.
    async for ids in iterate_batches(iterate_ids(convert_to_ranges(connected))):
        counts |= {f"receiver-{number}": {} for number in ids}
    fleet = follower.fleet_counters
    names = dict.fromkeys(
        chain(fleet.processes, *(x.fleet_counters for x in coordinators.values()))
    )
    async for batch in iterate_batches(names):
        fleet.merge_statuses(follower.get_coordinators(now).values(), batch)
        counts |= {name: fleet.processes[name].counts for name in batch if name in fleet.processes}
    return counts
