"""Problems of the holders as a group, each with the step that ends it."""

from collections.abc import Container, Sequence

from spectrum_watch.configuration import Band
from spectrum_watch.gateway.follower import Follower, HolderView
from spectrum_watch.replication.quorum import compute_majority

MAX_CLOCK_OFFSET_S = 1.0
MAX_HOLDER_LAG_S = 2.0


def list_holder_lags(follower: Follower, band: Band, now: float) -> dict[int, float]:
    """Return the lag in seconds of each holder that answers reads but misses new records."""
    lags = {
        # The latest frame may still be in transit, whatever its period.
        number: (follower.saved_end_frame - 1 - holder.end_frame) * band.frame_period_ms / 1000
        for number, holder in enumerate(follower.holders)
        if holder.is_serving(now)
    }
    return {number: lag_s for number, lag_s in lags.items() if lag_s > MAX_HOLDER_LAG_S}


def list_log_problems(
    holders: Sequence[HolderView], now: float, unix_time: float, blocked: Container[int] = ()
) -> list[str]:
    """`blocked` are the ids of the holders that are connected, but in a slow write."""
    problems, unsigned_names = [], []
    counts = [
        item.status.holder_count for item in holders if item.status and item.is_reachable(now)
    ]
    # A holder on this machine shares the gateway's cluster.toml, so one match confirms nothing.
    is_count_confirmed = 2 * counts.count(len(holders)) > len(counts)
    for number, holder in enumerate(holders):
        if (status := holder.status) is None or not holder.is_reachable(now):
            continue
        if status.holder_count not in (None, len(holders)):
            if is_count_confirmed:
                problems.append(
                    f"holder-{number}: its cluster.toml lists {status.holder_count} holders "
                    f"instead of {len(holders)}; correct the file and restart that machine's nodes"
                )
                continue
            problems.append(
                f"the map log has {status.holder_count} holders, but this gateway's cluster.toml "
                f"lists {len(holders)}; correct the file and restart the gateway"
            )
        if not status.signs_checkpoints:
            unsigned_names.append(f"holder-{number}")
        if not (status.recovering or status.counters.get("completed_scrubs")):
            problems.append(f"holder-{number} has not verified its whole log since its start")
        if status.unix_time is not None:
            # The holder read its clock at an unknown point between these two local times.
            difference_s = status.unix_time + now - unix_time
            min_offset_s = difference_s - holder.status_received_at
            max_offset_s = difference_s - holder.status_created_after
            for direction, offset_s in ("ahead of", min_offset_s), ("behind", -max_offset_s):
                if offset_s > MAX_CLOCK_OFFSET_S:
                    problems.append(
                        f"holder-{number}: its clock is {offset_s:.0f} s {direction} this "
                        "gateway's; check NTP on both"
                    )
    if unsigned_names:
        problems.append(
            f"{', '.join(unsigned_names)}: no certificate for signing checkpoints; "
            "run `spectrum-watch certify`, and restart with the new ones"
        )
    if stall := _describe_stall(holders, blocked, now):
        problems.append(stall)
    return list(dict.fromkeys(problems))


def _describe_stall(
    holders: Sequence[HolderView], blocked: Container[int], now: float
) -> str | None:
    majority = compute_majority(len(holders))
    silent = [number for number, holder in enumerate(holders) if not holder.is_reachable(now)]
    missing = [number for number in silent if number not in blocked]
    serving_count = sum(holder.is_serving(now) for holder in holders) + len(silent) - len(missing)
    if serving_count >= majority or len(missing) in (0, len(holders)):
        return None
    if any(holder.is_serving(now) and holder.end_report.is_confirmed for holder in holders):
        return None
    names = ", ".join(f"holder-{number}" for number in missing)
    recovering_count = len(holders) - len(missing) - serving_count
    if len(holders) - recovering_count < majority:
        problem = f"no map can be saved until every holder is up: start {names}"
    else:
        problem = f"the log needs {names}: start them if down, or repair their links"
    if recovering_count and len(missing) <= len(holders) - majority:
        number = missing[0] if len(missing) == 1 else "N"
        problem += f"; for a lost one, run `spectrum-watch replace-holder CLUSTER {number}`"
    return problem
