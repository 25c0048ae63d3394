"""Finds the connected nodes that started with other lists of servers in their `cluster.toml`.

Such links stay open, because a server is replaced while the cluster runs.
"""

import zlib
from collections import defaultdict
from collections.abc import Mapping

import msgspec

from spectrum_watch.configuration import Configuration, NodeId, Role

MAX_NAMED_COUNT = 8
_SERVER_ROLES = Role.COORDINATOR, Role.HOLDER, Role.GATEWAY, Role.AGGREGATOR
_COMPARED_PEERS = {
    Role.GATEWAY: (Role.HOLDER, Role.COORDINATOR),
    Role.COORDINATOR: (Role.AGGREGATOR, Role.GATEWAY),
    Role.AGGREGATOR: (Role.RECEIVER,),
}
"""These links connect every node to each gateway, which reports the differences."""


def compute_list_checksums(configuration: Configuration, role: Role) -> dict[Role, int]:
    """Return a checksum of each list that a node of `role` must keep current.

    The list of receivers is not one: it grows without a restart, and the log has the roster.
    """
    return {
        listed_role: zlib.crc32(msgspec.msgpack.encode(configuration.get_endpoints(listed_role)))
        for listed_role in ((Role.AGGREGATOR,) if role is Role.RECEIVER else _SERVER_ROLES)
    }


class NodeListComparison:
    def __init__(self, configuration: Configuration, node: NodeId) -> None:
        self.problems: list[str] = []
        """One line for each set of differing lists. It is updated in place."""
        self._node = node
        self._checksums = compute_list_checksums(configuration, node.role)
        self._differences: dict[NodeId, str] = {}

    def add_peer(self, peer: NodeId, checksums: Mapping[Role, int]) -> None:
        if peer.role not in _COMPARED_PEERS.get(self._node.role, ()):
            return
        roles = [role for role, value in checksums.items() if value != self._checksums.get(role)]
        if roles:
            self._differences[peer] = " and ".join(f"{role}s" for role in roles)
            self._update_problems()

    def remove_peer(self, peer: NodeId) -> None:
        if self._differences.pop(peer, None):
            self._update_problems()

    def _update_problems(self) -> None:
        groups = defaultdict(list)
        for peer, list_names in sorted(self._differences.items()):
            groups[list_names].append(peer)
        self.problems.clear()
        for list_names, peers in groups.items():
            names = ", ".join(map(str, peers[:MAX_NAMED_COUNT]))
            if len(peers) > MAX_NAMED_COUNT:
                names += f" and {len(peers) - MAX_NAMED_COUNT} more"
            self.problems.append(
                f"{self._node} started with another list of {list_names} than {names}; copy the "
                "current cluster.toml, and restart the outdated nodes one at a time, a holder only "
                "while all holders are serving"
            )
