"""Finds the connected nodes that started with outdated lists of servers in their `cluster.toml`.

Such links stay open, because a server is replaced while the cluster runs. Other addresses can lead
to the same servers, through NAT or a proxy, so they count only while a link to a server is missing.
"""

import zlib
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass

import msgspec

from spectrum_watch.configuration import Configuration, NodeId, Role
from spectrum_watch.protocol.framing import Message

MAX_NAMED_COUNT = 8
_SERVER_ROLES = Role.COORDINATOR, Role.HOLDER, Role.GATEWAY, Role.AGGREGATOR
_COMPARED_PEERS = {
    Role.GATEWAY: (Role.HOLDER, Role.COORDINATOR),
    Role.COORDINATOR: (Role.AGGREGATOR, Role.SOLVER, Role.GATEWAY),
    Role.AGGREGATOR: (Role.RECEIVER,),
}
"""These links connect every node to each gateway, which reports the differences."""


class ListSummary(msgspec.Struct, array_like=True, frozen=True):
    server_count: int
    checksum: int


class MissingLinks(Message, frozen=True, tag=2):
    """Sent at each change, but only to a peer that compares the lists and has other ones."""

    roles: frozenset[Role]
    """Of the servers that the sender dials without success."""


def summarize_lists(configuration: Configuration, role: Role) -> dict[Role, ListSummary]:
    """Summarize each list that a node of `role` must keep current.

    The list of receivers is not one: it grows without a restart, and the log has the roster.
    """
    summaries = {}
    for listed_role in (Role.AGGREGATOR,) if role is Role.RECEIVER else _SERVER_ROLES:
        endpoints = configuration.get_endpoints(listed_role)
        checksum = zlib.crc32(msgspec.msgpack.encode(endpoints))
        summaries[listed_role] = ListSummary(len(endpoints), checksum)
    return summaries


@dataclass
class _Difference:
    roles: list[Role]
    """Of the lists in which a peer differs."""
    resized_roles: frozenset[Role]
    received_roles: frozenset[Role] = frozenset()
    """Of the latest `MissingLinks` from the peer."""
    sent_roles: frozenset[Role] = frozenset()


class NodeListComparison:
    def __init__(self, configuration: Configuration, node: NodeId) -> None:
        self.problems: list[str] = []
        """One line for each set of differing lists. It is updated in place."""
        self._node = node
        self._summaries = summarize_lists(configuration, node.role)
        self._differences: dict[NodeId, _Difference] = {}
        self._is_changed = False
        self._missing_roles: frozenset[Role] = frozenset()

    @property
    def has_differences(self) -> bool:
        return bool(self._differences)

    def add_peer(self, peer: NodeId, summaries: Mapping[Role, ListSummary]) -> None:
        own = self._summaries
        if roles := [role for role, item in summaries.items() if item != own.get(role, item)]:
            resized = [
                role for role in roles if summaries[role].server_count != own[role].server_count
            ]
            self._differences[peer] = _Difference(roles, frozenset(resized))
            self._is_changed = True

    def remove_peer(self, peer: NodeId) -> None:
        if self._differences.pop(peer, None):
            self._is_changed = True

    def handle_missing_links(self, peer: NodeId, message: MissingLinks) -> None:
        if difference := self._differences.get(peer):
            difference.received_roles, self._is_changed = message.roles, True

    def update_problems(self, missing_roles: frozenset[Role]) -> list[tuple[NodeId, MissingLinks]]:
        """Take the roles of this node's missing links, and return the messages to send."""
        if not self._is_changed and missing_roles == self._missing_roles:
            return []
        self._is_changed, self._missing_roles = False, missing_roles
        messages, groups = [], defaultdict(list)
        for peer, difference in sorted(self._differences.items()):
            if _is_compared(peer, self._node) and difference.sent_roles != missing_roles:
                difference.sent_roles = missing_roles
                messages.append((peer, MissingLinks(missing_roles)))
            relevant = difference.resized_roles | difference.received_roles | missing_roles
            names = [f"{role}s" for role in difference.roles if role in relevant]
            if names and _is_compared(self._node, peer):
                groups[" and ".join(names)].append(peer)
        self.problems[:] = [self._describe_difference(*item) for item in groups.items()]
        return messages

    def _describe_difference(self, list_names: str, peers: list[NodeId]) -> str:
        names = ", ".join(map(str, peers[:MAX_NAMED_COUNT]))
        if len(peers) > MAX_NAMED_COUNT:
            names += f" and {len(peers) - MAX_NAMED_COUNT} more"
        return (
            f"{self._node} started with another list of {list_names} than {names}; unless NAT or "
            "a proxy explains that, copy the current cluster.toml, and restart the outdated nodes "
            "one at a time, a holder only while all holders are serving"
        )


def _is_compared(node: NodeId, peer: NodeId) -> bool:
    return peer.role in _COMPARED_PEERS.get(node.role, ())
