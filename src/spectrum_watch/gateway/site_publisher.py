"""Saves the receivers' sites in the map log, at the gateway's start and when they change."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from spectrum_watch.configuration import Configuration, ReceiverSite
from spectrum_watch.errors import InputError
from spectrum_watch.formats.sites import Site, describe_sites
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.history.changes import SiteList, encode_attachment
from spectrum_watch.gateway.log import MapLog
from spectrum_watch.gateway.site_edit_times import SiteEditTimes
from spectrum_watch.gateway.tasks import start_detached

POLL_INTERVAL_S = 0.5


class _Edit(NamedTuple):
    sites: list[Site]
    edited_at: float
    """By the monotonic clock."""
    is_from_start: bool
    entry_times: dict[int, float]
    """By receiver id, the monotonic time of each edit that preceded the gateway's start."""


def _convert_to_monotonic(unix_time: float) -> float:
    """A `unix_time` in the future counts as the present."""
    age_s = max(time.time() - unix_time, 0)
    return time.monotonic() - age_s


class SitePublisher:
    """Queues every version of the list, so that an edit keeps its time while it cannot be saved.

    `get_modified_at` returns the Unix modification time of the file that was loaded last.
    """

    def __init__(
        self,
        gateway_number: int,
        log: MapLog,
        load_configuration: Callable[[], Configuration],
        get_modified_at: Callable[[], float],
        edit_times: SiteEditTimes,
    ) -> None:
        self._gateway_number, self._log = gateway_number, log
        self._load_configuration, self._get_modified_at = load_configuration, get_modified_at
        self._edit_times = edit_times
        self._receivers: tuple[ReceiverSite, ...] = ()
        self._checked_at = -math.inf
        self._unsaved: deque[_Edit] = deque()
        self._save_lock = asyncio.Lock()

    def start(self) -> asyncio.Future[tuple[None, None]]:
        self._queue_list()
        return start_detached(asyncio.gather(self._watch_forever(), self._publish_forever()))

    async def publish_sites(self) -> None:
        """Return once the log has the file's present list."""
        self._queue_list()
        async with self._save_lock:
            while self._unsaved:
                sites, edited_at, is_from_start, entry_times = self._unsaved[0]
                offset_s = await self._log.wait_for_clock_offset()
                get_frame = self._log.configuration.band.get_frame
                frame = get_frame(edited_at + offset_s)
                frames = {number: get_frame(at + offset_s) for number, at in entry_times.items()}
                site_list = SiteList(self._gateway_number, sites, frame, is_from_start, frames)
                await self._log.save_change(encode_attachment(site_list=site_list))
                self._unsaved.popleft()

    def _queue_list(self) -> None:
        """A copy can keep an old modification time, but the edit follows the previous check."""
        checked_at, receivers = time.monotonic(), self._load_configuration().receivers
        if receivers != self._receivers:
            sites, entry_times = describe_sites(receivers), {}
            edited_at = max(_convert_to_monotonic(self._get_modified_at()), self._checked_at)
            if self._receivers:
                unix_time = edited_at + time.time() - time.monotonic()
                self._edit_times.add_edit(describe_sites(self._receivers), sites, unix_time)
            else:
                stored = self._edit_times.load_times(sites)
                entry_times = {number: _convert_to_monotonic(at) for number, at in stored.items()}
            self._unsaved.append(_Edit(sites, edited_at, not self._receivers, entry_times))
            self._receivers = receivers
        self._checked_at = checked_at

    async def _watch_forever(self) -> None:
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            self._queue_list()

    async def _publish_forever(self) -> None:
        while True:
            with suppress(InputError, UnavailableError):
                await self.publish_sites()
            await asyncio.sleep(POLL_INTERVAL_S)
