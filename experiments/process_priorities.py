"""Run a `spectrum-watch` command with other scheduling priorities.
See journal/decisions/scheduling/overload.md.

python -m experiments.process_priorities [--niceness N] [--radio-groups] bench [OPTION ...]
"""

import argparse
import os
import sys
from collections.abc import Callable
from functools import partial
from unittest.mock import patch

from spectrum_watch.cli.main import main
from spectrum_watch.cluster import nodes, supervisor
from spectrum_watch.cluster.processes import fork_child
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.simulation import radios


def fork_session_leader(run: Callable[[], None]) -> int:
    """With autogrouping, the kernel shares the cores equally among sessions."""

    def run_in_new_session() -> None:
        os.setsid()
        run()

    return fork_child(run_in_new_session)


def run_with_niceness(
    niceness: int, cluster: Cluster, node: NodeId, run: Callable[[Cluster, NodeId], None]
) -> None:
    os.nice(niceness if node.role is Role.RECEIVER else 0)
    nodes.run_node(cluster, node, run)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--niceness", type=int, default=5)
    parser.add_argument("--radio-groups", action="store_true")
    options, sys.argv[1:] = parser.parse_known_args()
    fork_radios = fork_session_leader if options.radio_groups else fork_child
    with (
        patch.object(supervisor, "run_node", partial(run_with_niceness, options.niceness)),
        patch.object(radios, "fork_child", fork_radios),
    ):
        main()
