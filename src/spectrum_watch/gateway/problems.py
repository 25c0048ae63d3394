"""The problems that the status report lists in words."""

import time
from collections import Counter, defaultdict
from collections.abc import Mapping

from spectrum_watch import api
from spectrum_watch.configuration import Configuration, Role
from spectrum_watch.gateway.certificate_expiry import list_certificate_problems
from spectrum_watch.gateway.gateway import Gateway
from spectrum_watch.gateway.log_problems import list_holder_lags, list_log_problems
from spectrum_watch.protocol.bitmaps import convert_to_bitmap, iterate_bits
from spectrum_watch.protocol.control import CoordinatorStatus
from spectrum_watch.protocol.records import Exclusion, MapRecord, Status

LOW_DISK_DAYS = 7
MAX_INDEX_LAG = 6000
MAP_AGE_MARGIN_S = 1.0
MAX_LISTED_COUNT = 8


def list_problems(gateway: Gateway, status: api.ClusterStatus, now: float) -> list[str]:
    configuration, follower, node = gateway.log.configuration, gateway.log.follower, gateway.node
    record, unix_time = follower.tail.get_last_record(), time.time()
    problems: list[str | None] = [
        *_list_node_problems(gateway, status, record, follower.get_fleet_status(now)),
        *list_log_problems(follower.holders, now, unix_time, gateway.log.list_blocked_holders(now)),
        *_list_link_problems(gateway, now),
        *(f"{node}: {problem}" for problem in gateway.cluster.list_token_problems()),
        describe_latency(configuration, status, unix_time),
    ]
    problems += [
        f"holder-{number} is {lag_s:.0f} s behind the log; check its link to the coordinator"
        for number, lag_s in list_holder_lags(follower, configuration.band, now).items()
    ]
    if status.last_saved_frame is not None:
        problems.append(describe_map_age(configuration, status.last_saved_frame, unix_time))
    else:
        problems.append(describe_first_frame(configuration, unix_time))
    authorities = gateway.log.settings.trust.authorities
    problems += list_certificate_problems(gateway.cluster, node, unix_time, authorities)
    problems += describe_receiver_problems(
        dict.fromkeys(
            gateway.sites.get_view().differing_ids,
            f"the site in the cluster.toml of {node} differs from the map log's, which applies; "
            "an administrator can synchronize the file, or load its sites",
        )
    )
    if gateway.retention.problem:
        problems.append(f"{node} cannot truncate the log: {gateway.retention.problem}")
    problems.append(gateway.retention.describe_delay())
    if (files := gateway.log.archive_files) and (problem := files.describe_problem()):
        problems.append(f"{node} cannot serve archived maps: {problem}")
    if gateway.webhook.problem:
        problems.append(f"{node}: the webhook fails: {gateway.webhook.problem}")
    index_lag = follower.saved_end_frame - max(gateway.index.end_frame, status.first_frame)
    if gateway.index.problem or index_lag > MAX_INDEX_LAG:
        problems.append(f"{node}: {gateway.index.problem or 'the index is catching up'}")
    return list(filter(None, problems))


def describe_latency(
    configuration: Configuration, status: api.ClusterStatus, unix_time: float
) -> str | None:
    """Return a problem if over 1% of the recent records missed the budget, or the next one has."""
    budget_ms = configuration.timing.latency_budget_ms
    prefix = f"maps miss the latency budget of {budget_ms:g} ms"
    if (latency := status.latency) and latency.p99_ms > budget_ms:
        return (
            f"{prefix}: p99 is {latency.p99_ms:,.0f} ms and p50 {latency.p50_ms:,.0f} ms over the "
            f"last {latency.sample_count:,} records at this gateway"
        )
    frame = status.last_saved_frame
    if frame is not None and get_stale_age(configuration, frame, unix_time) is None:
        delay_ms = 1000 * (unix_time - configuration.band.get_start_time(frame + 2))
        if delay_ms > budget_ms:
            return f"{prefix}: the first frame without a map ended {delay_ms:,.0f} ms ago"
    return None


def describe_first_frame(configuration: Configuration, unix_time: float) -> str | None:
    band, frame = configuration.band, configuration.first_frame
    if band.get_start_time(frame) <= unix_time + MAP_AGE_MARGIN_S:
        return None
    return (
        f"no map is saved before first_frame, {band.format_time(frame)}; if `init` ran with a "
        "wrong clock, repeat it"
    )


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


def _list_link_problems(gateway: Gateway, now: float) -> list[str]:
    """Include the standby coordinators' links, which a takeover would need."""
    follower, reporters = gateway.log.follower, defaultdict(list)
    for problem in follower.list_link_problems():
        reporters[problem].append(str(gateway.node))
    for number, status in sorted(follower.get_coordinators(now).items()):
        for problem in dict.fromkeys(status.refusals):
            reporters[problem].append(f"coordinator-{number}")
    return [f"{problem}; reported by {', '.join(names)}" for problem, names in reporters.items()]


def _list_node_problems(
    gateway: Gateway,
    status: api.ClusterStatus,
    record: MapRecord | None,
    active: CoordinatorStatus,
) -> list[str]:
    problems = []
    if status.active_coordinator is None:
        problems.append("no active coordinator is reachable")
    else:
        if not active.solvers:
            problems.append(
                f"coordinator-{status.active_coordinator} has no usable solver; start one, or "
                "check the solvers' links to the coordinators and aggregators"
            )
        linked = {
            Role.AGGREGATOR: active.aggregators,
            Role.SOLVER: active.solvers + active.slow_solvers,
        }
        problems += [
            f"{node} is unreachable"
            for node in gateway.log.list_servers(*linked)
            if node.number not in linked[node.role]
        ]
    if record is not None and record.status is Status.INSUFFICIENT:
        problems.append(f"{status.contributor_count} receivers contribute, {status.quorum} needed")
    else:
        problems += [
            f"under half of region {name} contributes" for name in status.uncovered_regions
        ]
    if record is not None and record.status is Status.SATURATED and not record.is_resolved:
        subject = f"more than the {count} listed" if (count := len(record.channels)) else "unlisted"
        problems.append(
            f"the band is saturated: {subject} channels are "
            "occupied, or the noise is far above the quiet level, so no channel is known to be idle"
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
    absent = 0
    if any(item.state != "unreachable" for item in status.coordinators):
        roster = record.get_roster() if record else (1 << status.roster_size) - 1
        quarantined = record.get_excluded(Exclusion.QUARANTINED) if record else 0
        absent = roster & ~quarantined & ~convert_to_bitmap(active.connected)
    silent = record.get_excluded(Exclusion.RADIO_SILENT) if record and status.serving else 0
    return [
        *problems,
        *describe_receiver_problems(dict.fromkeys(iterate_bits(silent), "its radio is silent")),
        *describe_receiver_problems(dict.fromkeys(iterate_bits(absent), "not connected")),
        *describe_receiver_problems(active.problems),
    ]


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
