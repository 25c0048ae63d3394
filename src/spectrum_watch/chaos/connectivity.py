"""Checks the reasons `late` and `offline` of live maps against the injected outages.

A starved machine also breaks links and delays their detection, so these are timing checks.
"""

from collections import Counter, defaultdict
from collections.abc import Sequence

import numpy as np

from spectrum_watch.chaos.history import History, Outage, expand_ranges

DETECTION_TIME_S = 5.0
"""How long the cluster may take to notice a lost link, or to restore one."""


def count_false_reasons(history: History, outages: Sequence[Outage], frames: range) -> Counter[str]:
    """Count the connected receivers listed as `offline`, and the disconnected ones as `late`."""
    receiver_outages = defaultdict(list)
    for outage in outages:
        if outage.role == "receiver":
            receiver_outages[outage.number].append(outage)
    server_outages = [item for item in outages if item.role in ("aggregator", "coordinator")]
    arrivals = np.min([history.get_arrival_times(name, frames) for name in history.deliveries], 0)
    counts = Counter({"late": 0, "offline": 0})
    for item in history.iterate_maps(frames):
        start_time = item.frame * history.frame_period_s - DETECTION_TIME_S
        end_time = arrivals[item.frame - frames.start]
        for number in expand_ranges(item.excluded.get("late", ())):
            counts["late"] += any(
                outage.start_time < start_time and end_time < outage.end_time
                for outage in receiver_outages[number]
            )
        if not _can_disconnect_receivers(_select_outages(server_outages, start_time, end_time)):
            counts["offline"] += sum(
                not _select_outages(receiver_outages[number], start_time, end_time)
                for number in expand_ranges(item.excluded.get("offline", ()))
            )
    return counts


def _select_outages(outages: Sequence[Outage], start_time: float, end_time: float) -> list[Outage]:
    return [item for item in outages if item.start_time <= end_time and start_time <= item.end_time]


def _can_disconnect_receivers(server_outages: Sequence[Outage]) -> bool:
    """Each receiver has two aggregators, so the loss of one disconnects none."""
    nodes = {(item.role, item.number) for item in server_outages}
    return len(nodes) > 1 or any(role == "coordinator" for role, _ in nodes)
