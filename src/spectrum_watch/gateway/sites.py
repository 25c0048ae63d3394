"""The receivers' current sites: the map log's, and `cluster.toml`'s for receivers that it lacks."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from spectrum_watch.api import SiteChange
from spectrum_watch.configuration import Configuration
from spectrum_watch.errors import InputError
from spectrum_watch.formats.sites import Site, apply_entries, check_new_regions, describe_sites
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.history.sites import decode_current_sites
from spectrum_watch.gateway.index import Index
from spectrum_watch.gateway.log import MapLog

RETRY_DELAY_S = 0.5


class SiteRegistry:
    def __init__(
        self, log: MapLog, index: Index, load_configuration: Callable[[], Configuration]
    ) -> None:
        self._log, self._index, self._load_configuration = log, index, load_configuration
        self._seeded_count = 0
        self._seed_lock = asyncio.Lock()

    def list_saved(self) -> list[Site]:
        """Return the log's sites, or none until the index has reached the log's end once."""
        return decode_current_sites(self._index.site_data) if self._index.site_data else []

    def list_sites(self) -> list[Site]:
        saved = self.list_saved()
        return saved + describe_sites(self._load_configuration().receivers[len(saved) :])

    def list_differing_ids(self) -> list[int]:
        """Return the receivers to which `cluster.toml` gives another site than the log."""
        configured = describe_sites(self._load_configuration().receivers)
        pairs = enumerate(zip(self.list_saved(), configured, strict=False))
        return [number for number, (saved, site) in pairs if saved != site]

    def check_change(self, change: SiteChange) -> None:
        sites = self.list_sites()
        if (highest_id := max(item.id for item in change.sites)) >= len(sites):
            raise InputError(f"no receiver {highest_id}: the cluster has {len(sites)} receivers")
        changed = apply_entries(sites, change.sites)
        regions = {site.region for site in (dict(enumerate(sites)) | changed).values()}
        check_new_regions(regions, {site.region for site in sites})

    async def seed_sites(self) -> None:
        """Return once the log has a site for each receiver in `cluster.toml`."""
        async with self._seed_lock:
            sites = describe_sites(self._load_configuration().receivers)
            if len(sites) > self._seeded_count:
                await self._log.save_change(encode_attachment(site_seed=sites))
                self._seeded_count = len(sites)

    async def seed_until_saved(self) -> None:
        while True:
            with suppress(InputError, UnavailableError):
                await self._log.wait_for_holder()
                return await self.seed_sites()
            await asyncio.sleep(RETRY_DELAY_S)
