"""Ends the streams and downloads of a token that has been removed from the token files."""

import asyncio
from contextlib import suppress
from weakref import WeakKeyDictionary

from spectrum_watch.configuration import Cluster
from spectrum_watch.errors import InputError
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
        accepted: set[str] = set()
        for access in ("admin", "read"):
            with suppress(InputError, OSError):  # An unreadable file authorizes nothing.
                accepted.update(self._cluster.read_tokens(access))
        for stream, token in list(self.tokens.items()):
            if stream.response_complete or stream.disconnected:
                del self.tokens[stream]
            elif token not in accepted:
                stream.transport.abort()
