"""The receivers' current sites: the map log's, and `cluster.toml`'s for receivers that it lacks."""

import asyncio
from contextlib import suppress
from typing import NamedTuple

from spectrum_watch.api import SiteChange
from spectrum_watch.errors import InputError
from spectrum_watch.formats.coverage import Regions
from spectrum_watch.formats.sites import Site, apply_entries, check_new_regions, describe_sites
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.history.sites import decode_current_sites
from spectrum_watch.gateway.index import Index
from spectrum_watch.gateway.log import MapLog
from spectrum_watch.gateway.receiver_list import ReceiverList

RETRY_DELAY_S = 0.5


class SiteView(NamedTuple):
    sites: list[Site]
    differing_ids: list[int]
    """The receivers to which `cluster.toml` gives another site than the log."""
    regions: Regions


class SiteRegistry:
    def __init__(self, log: MapLog, index: Index, receiver_list: ReceiverList) -> None:
        self._log, self._index, self._receiver_list = log, index, receiver_list
        self._sources: tuple[object, ...] = ()
        self._view: SiteView | None = None
        self._seeded_count = 0
        self._seed_lock = asyncio.Lock()

    def list_saved(self) -> list[Site]:
        """Return the log's sites, or none until the index has reached the log's end once."""
        return decode_current_sites(self._index.site_data) if self._index.site_data else []

    async def load_sites(self) -> list[Site]:
        await self._receiver_list.load_receivers()
        return self.get_view().sites

    def get_view(self) -> SiteView:
        """Return the view with `cluster.toml` as last loaded.

        It is rebuilt only after a change, since that takes 20 ms for 10,000 receivers.
        """
        sources = self._index.site_data, self._receiver_list.receivers
        if self._view is None or sources != self._sources:
            saved, configured = self.list_saved(), describe_sites(sources[1])
            pairs = enumerate(zip(saved, configured, strict=False))
            sites = saved + configured[len(saved) :]
            self._sources, self._view = (
                sources,
                SiteView(
                    sites,
                    [number for number, (first, second) in pairs if first != second],
                    Regions([site.region for site in sites]),
                ),
            )
        return self._view

    async def check_change(self, change: SiteChange) -> None:
        sites = await self.load_sites()
        if (highest_id := max(item.id for item in change.sites)) >= len(sites):
            raise InputError(f"no receiver {highest_id}: the cluster has {len(sites)} receivers")
        changed = apply_entries(sites, change.sites)
        regions = {site.region for site in (dict(enumerate(sites)) | changed).values()}
        check_new_regions(regions, {site.region for site in sites})

    async def seed_sites(self) -> None:
        """Return once the log has a site for each receiver in `cluster.toml`."""
        async with self._seed_lock:
            sites = describe_sites(await self._receiver_list.load_receivers())
            if len(sites) > self._seeded_count:
                await self._log.save_change(encode_attachment(site_seed=sites))
                self._seeded_count = len(sites)

    async def seed_until_saved(self) -> None:
        while True:
            with suppress(InputError, UnavailableError):
                await self._log.wait_for_holder()
                return await self.seed_sites()
            await asyncio.sleep(RETRY_DELAY_S)
