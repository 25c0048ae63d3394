"""Saves the receivers' sites in the map log, at the gateway's start and when they change."""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress

from spectrum_watch.configuration import Configuration, ReceiverSite
from spectrum_watch.errors import InputError
from spectrum_watch.formats.sites import describe_sites
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.history.changes import SiteList, encode_attachment
from spectrum_watch.gateway.log import MapLog
from spectrum_watch.gateway.tasks import start_detached

POLL_INTERVAL_S = 0.5


class SitePublisher:
    """Queues every version of the list, so that an edit keeps its time while it cannot be saved."""

    def __init__(
        self, gateway_number: int, log: MapLog, load_configuration: Callable[[], Configuration]
    ) -> None:
        self._gateway_number, self._log = gateway_number, log
        self._load_configuration = load_configuration
        self._receivers: tuple[ReceiverSite, ...] = ()
        self._unsaved: deque[bytes] = deque()
        self._save_lock = asyncio.Lock()

    def start(self, modified_at: float) -> asyncio.Future[tuple[None, None]]:
        """`modified_at` is the Unix time at which `cluster.toml` last changed."""
        self._queue_list(modified_at)
        return start_detached(asyncio.gather(self._watch_forever(), self._publish_forever()))

    async def publish_sites(self) -> None:
        """Return once the log has the file's present list."""
        self._queue_list(time.time())
        async with self._save_lock:
            while self._unsaved:
                await self._log.save_change(self._unsaved[0])
                self._unsaved.popleft()

    def _queue_list(self, edited_at: float) -> None:
        if (receivers := self._load_configuration().receivers) != self._receivers:
            sites, frame = (
                describe_sites(receivers),
                self._log.configuration.band.get_frame(edited_at),
            )
            site_list = SiteList(self._gateway_number, sites, frame, not self._receivers)
            self._unsaved.append(encode_attachment(site_list=site_list))
            self._receivers = receivers

    async def _watch_forever(self) -> None:
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            self._queue_list(time.time())

    async def _publish_forever(self) -> None:
        while True:
            with suppress(InputError, UnavailableError):
                await self.publish_sites()
            await asyncio.sleep(POLL_INTERVAL_S)
