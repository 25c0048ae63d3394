"""Ends the streams, downloads and uploads of a token that has been revoked or has expired."""

import asyncio
import time
from weakref import WeakKeyDictionary

from spectrum_watch.gateway.connection import Stream
from spectrum_watch.gateway.credentials import TokenRegistry
from spectrum_watch.gateway.setting_freshness import SettingFreshness

CHECK_INTERVAL_S = 0.25


class TokenWatcher:
    def __init__(self, registry: TokenRegistry, freshness: SettingFreshness) -> None:
        self.tokens: WeakKeyDictionary[Stream, str] = WeakKeyDictionary()
        """The hash of the token that authorized each response."""
        self._registry, self._freshness = registry, freshness

    async def watch_forever(self) -> None:
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S)
            self._freshness.update_state(time.monotonic())
            if self.tokens:
                self._abort_revoked()

    def _abort_revoked(self) -> None:
        accepted = self._registry.list_valid_hashes()
        for stream, digest in list(self.tokens.items()):
            if stream.response_complete or stream.disconnected:
                del self.tokens[stream]
            elif digest not in accepted:
                stream.transport.abort()
