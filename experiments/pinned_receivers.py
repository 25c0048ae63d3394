"""Run a `spectrum-watch` command with each receiver pinned to a core.
See journal/decisions/scheduling/scheduling.md.

python -m experiments.pinned_receivers bench [OPTION ...]
"""

import os
from collections.abc import Callable
from unittest.mock import patch

from spectrum_watch.cli.main import main
from spectrum_watch.cluster import nodes, supervisor
from spectrum_watch.configuration import Cluster, NodeId, Role


def run_pinned_node(cluster: Cluster, node: NodeId, run: Callable[[Cluster, NodeId], None]) -> None:
    if node.role is Role.RECEIVER:
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, {cores[node.number % len(cores)]})
    nodes.run_node(cluster, node, run)


if __name__ == "__main__":
    with patch.object(supervisor, "run_node", run_pinned_node):
        main()
