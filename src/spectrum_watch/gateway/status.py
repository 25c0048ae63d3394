"""Builds the status report from what the follower has heard."""

import time
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from datetime import datetime
from functools import cache
from pathlib import Path
from statistics import median

from cryptography import x509

from spectrum_watch import api
from spectrum_watch.configuration import Configuration
from spectrum_watch.formats.coverage import Regions
from spectrum_watch.gateway.follower import HolderView
from spectrum_watch.gateway.gateway import Gateway
from spectrum_watch.gateway.log_problems import list_log_problems
from spectrum_watch.protocol.bitmaps import convert_to_ranges
from spectrum_watch.protocol.control import CoordinatorStatus
from spectrum_watch.protocol.records import MapRecord, Status, compute_quorum
from spectrum_watch.protocol.session import PACKAGE_VERSION
from spectrum_watch.protocol.versions import group_versions

SECONDS_PER_DAY = 86_400
LOW_DISK_DAYS = 7
MIN_DISK_SAMPLE_COUNT = 12
MAX_INDEX_LAG = 6000
MAP_AGE_MARGIN_S = 1.0
MAX_LISTED_COUNT = 8
CERTIFICATE_WARNING_DAYS = 60
OFTEN_LATE_SHARE = 0.1


def build_status(gateway: Gateway, now: float) -> api.ClusterStatus:
    configuration, follower = gateway.log.configuration, gateway.log.follower
    record = follower.tail.get_last_record()
    roster_size = record.get_roster().bit_count() if record else len(configuration.receivers)
    quorum = compute_quorum(roster_size)
    contributor_count = api.count_ids(record.contributors) if record else None
    last_frame = _get_last_frame(configuration, follower.saved_end_frame)
    active_number, active = follower.get_active_coordinator(now), follower.get_fleet_status(now)
    reachable = follower.get_coordinators(now)
    regions = Regions([site.region for site in gateway.load_configuration().receivers])
    uncovered = regions.get_coverage(record).uncovered_regions if record else ()
    status = api.ClusterStatus(
        cluster_id=configuration.cluster_id,
        gateway=gateway.node.number,
        serving=follower.is_serving(now),
        band=configuration.band,
        first_frame=configuration.first_frame,
        last_saved_frame=last_frame,
        last_saved_time=None if last_frame is None else configuration.band.format_time(last_frame),
        last_map_status=api.STATUS_NAMES[record.status] if record else None,
        last_indexed_frame=_get_last_frame(configuration, gateway.index.end_frame),
        awaiting_recovery=record.unrecovered if record else (),
        awaiting_recovery_count=record.count_unrecovered_frames() if record else 0,
        uncovered_regions=sorted(regions.names[index] for index in uncovered),
        active_coordinator=active_number,
        connected_aggregator_count=len(active.aggregators),
        slow_aggregators=sorted(active.slow_aggregators),
        connected_receiver_count=api.count_ids(active.connected),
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
    status.problems = _list_problems(configuration, status, record, active)
    status.problems += list_log_problems(follower.holders, now, time.time())
    if last_frame is not None and (
        problem := describe_map_age(configuration, last_frame, time.time())
    ):
        status.problems.append(problem)
    certificate_path = gateway.cluster.get_certificate_path(gateway.node)
    if configuration.tls and (
        problem := describe_certificate_expiry(certificate_path, time.time())
    ):
        status.problems.append(problem)
    if gateway.webhook.problem:
        status.problems.append(f"{gateway.node}: the webhook fails: {gateway.webhook.problem}")
    if gateway.index.problem:
        status.problems.append(f"{gateway.node}: {gateway.index.problem}")
    elif (
        follower.saved_end_frame > max(gateway.index.end_frame, status.first_frame) + MAX_INDEX_LAG
    ):
        status.problems.append(f"{gateway.node}: the index is catching up")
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


def describe_map_age(configuration: Configuration, frame: int, unix_time: float) -> str | None:
    """Return a problem if the latest saved `frame` is overdue, or ahead of the clock."""
    band = configuration.band
    age_s = unix_time - band.get_start_time(frame + 1)
    if age_s < -MAP_AGE_MARGIN_S:
        return (
            f"the latest map, of {band.format_time(frame)}, is {-age_s:.0f} s ahead of this "
            "gateway's clock; no map is saved until the cluster's clocks pass that time"
        )
    if get_stale_age(configuration, frame, unix_time) is not None:
        return f"the latest map is {age_s:.0f} s old by this gateway's clock"
    return None


def get_stale_age(configuration: Configuration, frame: int, unix_time: float) -> float | None:
    """Return the age in seconds of the latest saved `frame`, if its successor is overdue."""
    band = configuration.band
    age_s = unix_time - band.get_start_time(frame + 1)
    expected_age_s = (configuration.timing.insufficient_timeout_ms + band.frame_period_ms) / 1000
    return round(age_s, 1) if age_s > expected_age_s + MAP_AGE_MARGIN_S else None


def _list_problems(
    configuration: Configuration,
    status: api.ClusterStatus,
    record: MapRecord | None,
    active: CoordinatorStatus,
) -> list[str]:
    problems = []
    if status.active_coordinator is None:
        problems.append("no active coordinator is reachable")
    elif missing := sorted(set(range(len(configuration.aggregators))) - set(active.aggregators)):
        problems += [f"aggregator-{number} is unreachable" for number in missing]
    if record is not None and record.status is Status.INSUFFICIENT:
        problems.append(f"{status.contributor_count} receivers contribute, {status.quorum} needed")
    else:
        problems += [
            f"under half of region {name} contributes" for name in status.uncovered_regions
        ]
    if record is not None and record.status is Status.SATURATED:
        problems.append(
            f"the band is saturated: more than the {len(record.channels)} listed channels are "
            "occupied, so no channel is known to be idle"
        )
    problems += [
        f"coordinator-{item.id} is unreachable"
        for item in status.coordinators
        if item.state == "unreachable"
    ]
    for holder in status.holders:
        if holder.state != "serving":
            problems.append(f"holder-{holder.id} is {holder.state}")
        if holder.problem:
            problems.append(f"holder-{holder.id}: {holder.problem}")
        if holder.days_until_full is not None and holder.days_until_full < LOW_DISK_DAYS:
            problems.append(f"holder-{holder.id}: disk is full in {holder.days_until_full} days")
    return problems + describe_receiver_problems(active.problems)


def describe_receiver_problems(problems: Mapping[int, str]) -> list[str]:
    """Return one line for each of the most frequent problems, with its first receivers."""
    counts = Counter(problems.values()).most_common()
    lines = []
    for problem, count in counts[:MAX_LISTED_COUNT]:
        ids = sorted(number for number, item in problems.items() if item == problem)
        names = ", ".join(f"receiver-{number}" for number in ids[:MAX_LISTED_COUNT])
        rest = f" and {count - MAX_LISTED_COUNT} more" if count > MAX_LISTED_COUNT else ""
        lines.append(f"{names}{rest}: {problem}")
    if other_count := sum(count for _, count in counts[MAX_LISTED_COUNT:]):
        lines.append(f"{other_count} more receivers report a problem; see /v1/fleet")
    return lines


def describe_certificate_expiry(path: Path, unix_time: float) -> str | None:
    expiry = _read_expiry(path)
    if expiry.timestamp() - unix_time > CERTIFICATE_WARNING_DAYS * SECONDS_PER_DAY:
        return None
    return f"{path.stem}: its certificate expires on {expiry.date()}; run `spectrum-watch certify`"


@cache  # A node keeps its certificate until it restarts.
def _read_expiry(path: Path) -> datetime:
    return x509.load_pem_x509_certificate(path.read_bytes()).not_valid_after_utc
