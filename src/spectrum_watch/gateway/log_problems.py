"""Problems of the holders as a group, each with the step that ends it."""

from collections.abc import Sequence

from spectrum_watch.gateway.follower import HolderView
from spectrum_watch.replication.quorum import compute_majority

MAX_CLOCK_OFFSET_S = 1.0


def list_log_problems(holders: Sequence[HolderView], now: float, unix_time: float) -> list[str]:
    problems, unsigned_names = [], []
    for number, holder in enumerate(holders):
        if (status := holder.status) is None or not holder.is_reachable(now):
            continue
        if status.holder_count not in (None, len(holders)):
            problems.append(
                f"the map log has {status.holder_count} holders, but this gateway's cluster.toml "
                f"lists {len(holders)}; correct the file and restart the gateway"
            )
        if not status.signs_checkpoints:
            unsigned_names.append(f"holder-{number}")
        if status.unix_time is not None:
            offset_s = status.unix_time + now - holder.status_received_at - unix_time
            if abs(offset_s) > MAX_CLOCK_OFFSET_S:
                problems.append(
                    f"holder-{number}: its clock is {abs(offset_s):.0f} s "
                    f"{'ahead of' if offset_s > 0 else 'behind'} this gateway's; check NTP on both"
                )
    if unsigned_names:
        problems.append(
            f"{', '.join(unsigned_names)}: no certificate for signing checkpoints; "
            "run `spectrum-watch certify`, and restart with the new ones"
        )
    if stall := _describe_stall(holders, now):
        problems.append(stall)
    return list(dict.fromkeys(problems))


def _describe_stall(holders: Sequence[HolderView], now: float) -> str | None:
    majority = compute_majority(len(holders))
    missing = [number for number, holder in enumerate(holders) if not holder.is_reachable(now)]
    serving_count = sum(holder.is_serving(now) for holder in holders)
    if serving_count >= majority or len(missing) in (0, len(holders)):
        return None
    names = ", ".join(f"holder-{number}" for number in missing)
    if len(missing) > len(holders) - majority:
        step = "if a majority of the disks is lost, run `spectrum-watch restore` for every holder"
    else:
        number = missing[0] if len(missing) == 1 else "N"
        step = f"for a lost one, run `spectrum-watch replace-holder CLUSTER {number}`"
    return f"no map can be saved until every holder is up: start {names}; {step}"
