"""A gateway's links. Each signed setting in the log applies before any change is sent after it."""

from contextlib import suppress

import msgspec
import zstandard

from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.gateway.follower import Follower
from spectrum_watch.gateway.history.database import decompress
from spectrum_watch.protocol.settings import MAX_VALUE_BYTES, SignedSetting
from spectrum_watch.transport.server import Server

MAX_ATTACHMENT_BYTES = 2 * MAX_VALUE_BYTES
"""A larger attachment is no setting, and decompressing it would delay the stream."""


class _SettingAttachment(msgspec.Struct):
    setting: SignedSetting | None = None


class LogServer(Server):
    def __init__(self, cluster: Cluster, node: NodeId, follower: Follower) -> None:
        super().__init__(cluster, node, follower, dial=(Role.HOLDER, Role.COORDINATOR))
        self._tail, self._applied_end_frame = follower.tail, follower.tail.end_frame

    def advance(self, now: float) -> float:
        """Apply the new records' settings, for which `Change.settings_end_frame` then vouches."""
        if (tail := self._tail).end_frame > self._applied_end_frame:
            frame = max(self._applied_end_frame, tail.entries[0].frame)
            self._applied_end_frame = tail.end_frame
            for entry in tail.get_entries(frame, len(tail.entries)):
                for setting in filter(None, map(_decode_setting, entry.record.attachments)):
                    self._receive_setting(None, setting, now)
        return super().advance(now)


def _decode_setting(data: bytes) -> SignedSetting | None:
    with suppress(zstandard.ZstdError, msgspec.DecodeError):
        if zstandard.frame_content_size(data) <= MAX_ATTACHMENT_BYTES:
            return msgspec.msgpack.decode(decompress(data), type=_SettingAttachment).setting
    return None
