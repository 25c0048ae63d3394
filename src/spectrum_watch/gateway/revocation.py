"""Ends the streams and downloads of a token that has been removed from the token files."""

import asyncio
from weakref import WeakKeyDictionary

from spectrum_watch.configuration import Cluster
from spectrum_watch.gateway.connection import Stream

CHECK_INTERVAL_S = 0.25


class TokenWatcher:
    def __init__(self, cluster: Cluster) -> None:
        self.tokens: WeakKeyDictionary[Stream, str] = WeakKeyDictionary()
        """The token that authorized each response."""
        self._cluster = cluster

    async def watch_forever(self) -> None:
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S)
            if self.tokens:
                self._abort_revoked()

    def _abort_revoked(self) -> None:
        accepted = self._cluster.read_tokens("admin") | self._cluster.read_tokens("read")
        for stream, token in list(self.tokens.items()):
            if stream.response_complete or stream.disconnected:
                del self.tokens[stream]
            elif token not in accepted:
                stream.transport.abort()
