"""Spreads the receivers of a crowded machine over its cores.

Every tick wakes all receivers within a millisecond. The kernel's balancer reacts too slowly for
that, and leaves cores idle while others have a queue. See journal/scheduling.md.
"""

import os
from collections.abc import Sequence

from spectrum_watch.configuration import Configuration, NodeId, Role

MIN_RECEIVERS_PER_CORE = 8
"""Below this, queues are short, and a receiver gains more from leaving a busy core."""


def assign_cores(configuration: Configuration, nodes: Sequence[NodeId]) -> dict[NodeId, int]:
    """Return a core for each receiver among `nodes`, or nothing if the kernel should choose."""
    cores = sorted(os.sched_getaffinity(0))
    receivers = [node for node in nodes if node.role is Role.RECEIVER]
    if len(receivers) < MIN_RECEIVERS_PER_CORE * len(cores):
        return {}
    # Receivers of one aggregator wake together, so one wake-up of their core serves them all.
    receivers.sort(key=lambda node: configuration.get_aggregators(node.number)[0])
    return {
        node: cores[index * len(cores) // len(receivers)] for index, node in enumerate(receivers)
    }
