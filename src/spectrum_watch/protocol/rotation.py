"""Tells the gateways which nodes use the newer of two authorities. No I/O.

Each node reports its own links, and what the roles below it reported, to the roles above it.
"""

from collections import defaultdict

from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.protocol.bitmaps import encode_bitmap, iterate_bits
from spectrum_watch.protocol.settings import AuthorityReport

_RANKS = {Role.RADIO: 0, Role.RECEIVER: 1, Role.AGGREGATOR: 2, Role.GATEWAY: 4}
_OTHER_RANK = 3


def _get_rank(node: NodeId) -> int:
    return _RANKS.get(node.role, _OTHER_RANK)


class RotationProgress:
    def __init__(self, node: NodeId) -> None:
        self._rank = _get_rank(node)
        self._is_rotated: dict[NodeId, bool] = {}
        self._received: dict[NodeId, dict[Role, int]] = {}
        self._sent: dict[NodeId, AuthorityReport] = {}
        self._has_changed = False

    def set_peer(self, peer: NodeId, is_rotated: bool) -> None:
        self._is_rotated[peer], self._has_changed = is_rotated, True

    def remove_peer(self, peer: NodeId) -> None:
        for table in (self._is_rotated, self._received, self._sent):
            table.pop(peer, None)
        self._has_changed = True

    def handle_report(self, peer: NodeId, report: AuthorityReport) -> None:
        if _get_rank(peer) >= self._rank:
            return
        bitmaps = {role: int.from_bytes(data, "little") for role, data in report.bitmaps.items()}
        if peer.role is Role.RECEIVER:  # It speaks only for its radio.
            bitmaps = {Role.RADIO: bitmaps.get(Role.RADIO, 0) & (1 << peer.number)}
        self._received[peer], self._has_changed = bitmaps, True

    def list_rotated_nodes(self) -> list[NodeId]:
        bitmaps = self._merge_bitmaps().items()
        return [NodeId(role, number) for role, bitmap in bitmaps for number in iterate_bits(bitmap)]

    def take_reports(self) -> list[tuple[NodeId, AuthorityReport]]:
        """Return the reports that differ from those last sent."""
        if not self._has_changed:
            return []
        self._has_changed = False
        bitmaps = self._merge_bitmaps().items()
        report = AuthorityReport(
            {role: encode_bitmap(bitmap) for role, bitmap in bitmaps if bitmap}
        )
        reports = [
            (peer, report)
            for peer in self._is_rotated
            if _get_rank(peer) > self._rank and self._sent.get(peer, AuthorityReport({})) != report
        ]
        self._sent.update(reports)
        return reports

    def _merge_bitmaps(self) -> dict[Role, int]:
        merged: defaultdict[Role, int] = defaultdict(int)
        for peer, is_rotated in self._is_rotated.items():
            merged[peer.role] |= is_rotated << peer.number
        for bitmaps in self._received.values():
            for role, bitmap in bitmaps.items():
                merged[role] |= bitmap
        return merged
