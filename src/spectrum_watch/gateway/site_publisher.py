"""Saves the receivers' sites in the map log, at the gateway's start and when they change."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from spectrum_watch.configuration import Configuration, ReceiverSite
from spectrum_watch.errors import InputError
from spectrum_watch.formats.sites import describe_sites
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.history.changes import SiteList, encode_attachment
from spectrum_watch.gateway.log import MapLog

POLL_INTERVAL_S = 0.5


class SitePublisher:
    def __init__(
        self, gateway_number: int, log: MapLog, load_configuration: Callable[[], Configuration]
    ) -> None:
        self._gateway_number, self._log = gateway_number, log
        self._load_configuration = load_configuration
        self._saved_receivers: tuple[ReceiverSite, ...] = ()

    async def publish_forever(self) -> None:
        while True:
            with suppress(InputError, UnavailableError):
                await self.publish_sites()
            await asyncio.sleep(POLL_INTERVAL_S)

    async def publish_sites(self) -> None:
        if (receivers := self._load_configuration().receivers) != self._saved_receivers:
            site_list = SiteList(self._gateway_number, describe_sites(receivers))
            await self._log.save_change(encode_attachment(site_list=site_list))
            self._saved_receivers = receivers
