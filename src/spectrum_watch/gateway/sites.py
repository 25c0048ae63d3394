"""The receivers' current sites: the map log's, and `cluster.toml`'s for receivers that it lacks."""

import asyncio
from contextlib import suppress
from typing import NamedTuple

from spectrum_watch.api import SiteChange
from spectrum_watch.errors import InputError, ProtocolError
from spectrum_watch.formats.coverage import Regions
from spectrum_watch.formats.sites import Site, apply_entries, check_new_regions, describe_sites
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.history.changes import (
    Attachment,
    encode_attachment,
    iterate_attachments,
)
from spectrum_watch.gateway.history.sites import decode_current_sites
from spectrum_watch.gateway.index import Index
from spectrum_watch.gateway.log import MapLog
from spectrum_watch.gateway.receiver_list import ReceiverList
from spectrum_watch.gateway.tasks import iterate_batches
from spectrum_watch.protocol.records import decode_record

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
        self._unindexed: list[tuple[int, Attachment]] = []
        """The seeds and changes that the index lacked, with their frames."""
        self._searched_end_frame = 0
        self._seeded_count = 0
        self._seed_lock = asyncio.Lock()

    def list_saved(self) -> list[Site]:
        """Return the log's sites, or none until the index has reached the log's end once."""
        if not self._index.site_data:
            return []
        sites = decode_current_sites(self._index.site_data)
        for _, attachment in self._list_unindexed():
            sites = sites + (attachment.site_seed or [])[len(sites) :]
            if change := attachment.site_change:
                sites = list((dict(enumerate(sites)) | apply_entries(sites, change.sites)).values())
        return sites

    def _list_unindexed(self) -> list[tuple[int, Attachment]]:
        return [item for item in self._unindexed if item[0] >= self._index.site_end_frame]

    async def follow_changes(self) -> None:
        """Keep the sites current while the index lags, or has stopped on a full disk."""
        while True:
            await asyncio.sleep(RETRY_DELAY_S)
            end_frame = self._log.follower.saved_end_frame
            with suppress(UnavailableError, ProtocolError):
                while self._index.site_end_frame > 0 and self._get_next_frame() < end_frame:
                    await self._search_segment(self._get_next_frame())

    def _get_next_frame(self) -> int:
        return max(self._searched_end_frame, self._index.site_end_frame)

    async def _search_segment(self, frame: int) -> None:
        segment = await self._log.read_segment(frame)
        self._unindexed = self._list_unindexed()
        async for batch in iterate_batches(map(decode_record, segment.records)):
            for record in (item for item in batch if item.frame >= frame):
                self._searched_end_frame = record.end_frame
                self._unindexed += (
                    (record.frame, attachment)
                    for _, attachment in iterate_attachments(record)
                    if attachment.site_seed or attachment.site_change
                )

    async def load_sites(self) -> list[Site]:
        await self._receiver_list.load_receivers()
        return self.get_view().sites

    def get_view(self) -> SiteView:
        """Return the view with `cluster.toml` as last loaded.

        It is rebuilt only after a change, since that takes 20 ms for 10,000 receivers.
        """
        change_frames = [frame for frame, _ in self._list_unindexed()]
        sources = self._index.site_data, self._receiver_list.receivers, change_frames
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
