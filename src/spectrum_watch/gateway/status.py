"""Builds the status report from what the follower has heard."""

from collections.abc import Iterable, Sequence
from statistics import median

from spectrum_watch import api
from spectrum_watch.configuration import Configuration
from spectrum_watch.gateway.follower import HolderView
from spectrum_watch.gateway.gateway import Gateway
from spectrum_watch.gateway.log_problems import list_holder_lags
from spectrum_watch.gateway.problems import list_problems
from spectrum_watch.protocol.bitmaps import convert_to_bitmap, convert_to_ranges
from spectrum_watch.protocol.records import compute_quorum
from spectrum_watch.protocol.session import PACKAGE_VERSION
from spectrum_watch.protocol.versions import group_versions

SECONDS_PER_DAY = 86_400
MIN_DISK_SAMPLE_COUNT = 12
OFTEN_LATE_SHARE = 0.1
_BLOCKED_PROBLEM = "connected, but blocked for over 1 s; check its disk"


def build_status(gateway: Gateway, now: float) -> api.ClusterStatus:
    """Every field about the latest map is from one record, the last of the tail."""
    configuration, follower = gateway.log.configuration, gateway.log.follower
    record = follower.tail.get_last_record()
    roster = record.get_roster() if record else (1 << len(configuration.receivers)) - 1
    roster_size = roster.bit_count()
    quorum = compute_quorum(roster_size)
    contributor_count = api.count_ids(record.contributors) if record else None
    last_frame = _get_last_frame(configuration, follower.tail.end_frame)
    active_number, active = follower.get_active_coordinator(now), follower.get_fleet_status(now)
    reachable = follower.get_coordinators(now)
    regions = gateway.sites.get_view().regions
    uncovered = regions.get_coverage(record).uncovered_regions if record else ()
    status = api.ClusterStatus(
        cluster_id=configuration.cluster_id,
        gateway=gateway.node.number,
        serving=follower.is_serving(now),
        band=configuration.band,
        first_frame=configuration.first_frame,
        oldest_frame=gateway.log.oldest_frame,
        last_saved_frame=last_frame,
        last_saved_time=None if last_frame is None else configuration.band.format_time(last_frame),
        last_map_status=api.STATUS_NAMES[record.status] if record else None,
        last_map_method=api.get_method_name(record) if record else None,
        detection_limit_db=record.detection_limit_db if record else None,
        quiet_level_db=active.quiet_level_db,
        is_quiet_level_fixed=active.is_quiet_level_fixed,
        last_indexed_frame=_get_last_frame(configuration, gateway.index.end_frame),
        awaiting_recovery=record.unrecovered if record else (),
        awaiting_recovery_count=record.count_unrecovered_frames() if record else 0,
        uncovered_regions=sorted(regions.names[index] for index in uncovered),
        active_coordinator=active_number,
        connected_aggregator_count=len(active.aggregators),
        connected_aggregators=sorted(active.aggregators),
        slow_aggregators=sorted(active.slow_aggregators),
        usable_solvers=sorted(active.solvers),
        slow_solvers=sorted(active.slow_solvers),
        connected_receiver_count=(convert_to_bitmap(active.connected) & roster).bit_count(),
        often_late_receivers=convert_to_ranges(
            sum(1 << key for key, share in active.late_shares.items() if share >= OFTEN_LATE_SHARE)
        ),
        roster_size=roster_size,
        quorum=quorum,
        contributor_count=contributor_count,
        quorum_margin=None if contributor_count is None else contributor_count - quorum,
        subscriber_count=gateway.subscriber_count,
        latency=_summarize_latency(gateway.log.latencies_ms),
        coordinators=[
            api.CoordinatorReport(number, "unreachable")
            if number not in reachable
            else api.CoordinatorReport(number, "active" if number == active_number else "standby")
            for number in range(len(configuration.coordinators))
        ],
        holders=[_describe_holder(*item, now) for item in enumerate(follower.holders)],
        versions=group_versions(
            follower.peer_versions | {gateway.node: PACKAGE_VERSION}, active.versions
        ),
        problems=[],
    )
    for number in list_holder_lags(follower, configuration.band, now):
        status.holders[number].state = "recovering"
    for number in gateway.log.list_blocked_holders(now):
        status.holders[number] = api.HolderReport(number, "recovering", problem=_BLOCKED_PROBLEM)
    status.problems = list_problems(gateway, status, now)
    return status


def _get_last_frame(configuration: Configuration, end_frame: int) -> int | None:
    return end_frame - 1 if end_frame > configuration.first_frame else None


def _summarize_latency(samples_ms: Iterable[float]) -> api.LatencyReport | None:
    values = sorted(samples_ms)
    if not values:
        return None
    ranks = len(values) // 2, len(values) * 99 // 100, -1
    return api.LatencyReport(len(values), *(round(values[rank], 2) for rank in ranks))


def _describe_holder(number: int, holder: HolderView, now: float) -> api.HolderReport:
    if not holder.is_reachable(now):
        return api.HolderReport(number, "unreachable")
    report = api.HolderReport(number, "serving" if holder.is_serving(now) else "recovering")
    if (status := holder.status) is None:
        return report
    report.last_saved_frame = holder.end_frame - 1 if holder.end_frame else None
    report.used_bytes, report.free_bytes = status.used_bytes, status.free_bytes
    report.problem = status.problem
    if (growth := estimate_growth(list(holder.disk_samples)) * SECONDS_PER_DAY) > 0:
        report.growth_bytes_per_day = round(growth)
        report.days_until_full = round(status.free_bytes / growth, 1)
    return report


def estimate_growth(samples: Sequence[tuple[float, int]]) -> float:
    """Return the typical bytes per second of (time, bytes) samples, or 0 if they are too few.

    The median ignores a single step, such as the write-ahead log's first megabytes.
    """
    if len(samples) < MIN_DISK_SAMPLE_COUNT:
        return 0
    pairs = zip(samples, samples[len(samples) // 4 :], strict=False)
    return median((last[1] - first[1]) / (last[0] - first[0]) for first, last in pairs)
