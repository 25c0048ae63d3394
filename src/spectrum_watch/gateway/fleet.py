"""Builds the fleet report from the latest map and the active coordinator's status."""

from collections import defaultdict
from statistics import fmean, median_low

from spectrum_watch import api
from spectrum_watch.gateway.gateway import Gateway
from spectrum_watch.gateway.tasks import iterate_batches
from spectrum_watch.protocol.bitmaps import iterate_ids
from spectrum_watch.protocol.records import compute_quorum


async def build_fleet(gateway: Gateway, now: float) -> api.Fleet:
    follower = gateway.log.follower
    flags = follower.is_serving(now), bool(gateway.sites.list_saved())
    record = follower.tail.get_last_record()
    states: dict[int, api.ReceiverState] = {}
    if record is not None:
        states = dict.fromkeys(iterate_ids(record.contributors), "contributing")
        for reason, ranges in record.excluded:
            states |= dict.fromkeys(iterate_ids(ranges), api.REASON_NAMES[reason])
    active = follower.get_fleet_status(now)
    connected, lagging = set(iterate_ids(active.connected)), set(iterate_ids(active.lagging))
    receivers, members = [], defaultdict(list)
    async for batch in iterate_batches(enumerate(gateway.sites.get_view().sites)):
        for number, site in batch:
            item = api.ReceiverReport(
                number,
                site.latitude,
                site.longitude,
                site.region,
                states.get(number, "retired" if record else "unknown"),
                number in connected,
                number in lagging,
                active.problems.get(number),
                active.radio_faults.get(number),
                active.clock_offsets_ms.get(number),
                active.round_trips_ms.get(number),
                active.late_shares.get(number, 0.0),
            )
            receivers.append(item)
            if item.state != "retired":
                members[item.region].append(item)
    regions = [_describe_region(name, members[name]) for name in sorted(members)]
    roster_size = len(states) or len(receivers)
    quorum = compute_quorum(roster_size)
    count = api.count_ids(record.contributors) if record else 0
    frame = record.end_frame - 1 if record else None
    return api.Fleet(frame, roster_size, quorum, count, count - quorum, regions, receivers, *flags)


def _describe_region(name: str, members: list[api.ReceiverReport]) -> api.RegionCoverage:
    count = sum(item.state == "contributing" for item in members)
    round_trips_ms = [item.round_trip_ms for item in members if item.round_trip_ms is not None]
    return api.RegionCoverage(
        name,
        len(members),
        count,
        count / len(members),
        median_low(round_trips_ms) if round_trips_ms else None,
        round(fmean(item.late_share for item in members), 4),
    )
