"""Exports. Several workers encode consecutive parts of the interval, which are sent in order.

A finished part waits in the gateway, so a slow download holds no worker. An evidence bundle has a
running checksum, so one worker streams all of it.
"""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator, Callable, Iterator
from contextlib import aclosing, nullcontext
from functools import partial
from itertools import islice
from typing import NamedTuple

from msgspec.structs import replace

from spectrum_watch.api import ExportFormat
from spectrum_watch.formats import maps_csv, sigmf
from spectrum_watch.formats.emissions import Emission
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.history import counts, recovered
from spectrum_watch.gateway.history.archived import open_with_archive
from spectrum_watch.gateway.history.blocks import BLOCK_FRAMES, get_block_start
from spectrum_watch.gateway.history.database import open_snapshot, require_rows
from spectrum_watch.gateway.history.emissions import EmissionSearch
from spectrum_watch.gateway.history.sites import read_regions
from spectrum_watch.gateway.maps import generate_json_lines
from spectrum_watch.gateway.pool import WorkerPool
from spectrum_watch.gateway.worker import LogEnd, LogReader, RequestJob

MAX_EXPORT_COUNT = 4
PARALLEL_PART_COUNT = 3
WORKER_COUNT = MAX_EXPORT_COUNT - 1 + PARALLEL_PART_COUNT
PART_FRAMES = 4 * BLOCK_FRAMES


class PartBoundary(NamedTuple):
    """The emissions that cross a SigMF part's edges, in that part's snapshot of the index."""

    entering: list[tuple[Emission, bytes]]
    """Each with its annotation from the part's first frame."""
    leaving: list[Emission]

    def list_missing(self, end_frames: dict[int, int]) -> list[bytes]:
        """Return the annotations that earlier parts lack, because maps were recovered since.

        `end_frames` has each channel's last annotated end, and is updated.
        """
        missing = [
            data
            for item, data in self.entering
            if any(end_frames.get(channel, 0) < item.end_frame for channel in _get_channels(item))
        ]
        for item in [item for item, _ in self.entering] + self.leaving:
            end_frames |= dict.fromkeys(_get_channels(item), item.end_frame)
        return missing


def _get_channels(item: Emission) -> range:
    return range(item.first_channel, item.last_channel + 1)


PartJob = Callable[[LogReader, range, range], Iterator[bytes | PartBoundary]]
"""Takes the export's frames, and those of one part."""


class Exporter:
    def __init__(self, pool: WorkerPool) -> None:
        self._pool = pool
        self._slots = asyncio.Semaphore(MAX_EXPORT_COUNT)

    async def generate_file(
        self, name: ExportFormat, frames: range, use_recovered: bool, end: LogEnd | None = None
    ) -> AsyncGenerator[bytes]:
        """`end` is the log's at the request."""
        job: PartJob = generate_sigmf_part
        if name != "sigmf":
            job = partial(generate_maps_part, name=name, use_recovered=use_recovered)
        chunks = self._generate_parts(RequestJob(job, end) if end else job, frames)
        has_extra_comma = name == "sigmf"  # No part knows that its annotation is the first.
        async with self._get_free_slot(), aclosing(chunks):
            async for chunk in chunks:
                if has_extra_comma and chunk.startswith(b","):
                    chunk, has_extra_comma = chunk[1:], False
                yield chunk

    async def generate_bundle(
        self, job: Callable[..., Iterator[bytes]], *arguments: object
    ) -> AsyncGenerator[bytes]:
        async with self._get_free_slot(), aclosing(self._pool.iterate(job, *arguments)) as chunks:
            async for chunk in chunks:
                yield chunk

    def _get_free_slot(self) -> asyncio.Semaphore:
        if self._slots.locked():
            raise UnavailableError(f"this gateway is serving {MAX_EXPORT_COUNT} exports already")
        return self._slots

    async def _generate_parts(self, job: PartJob, frames: range) -> AsyncGenerator[bytes]:
        async def encode_part(part: range) -> list[bytes | PartBoundary]:
            return [chunk async for chunk in self._pool.iterate(job, frames, part)]

        tasks = (asyncio.create_task(encode_part(part)) for part in split_frames(frames))
        pending = deque(islice(tasks, PARALLEL_PART_COUNT))
        end_frames: dict[int, int] = {}
        try:
            while pending:
                chunks = await pending.popleft()
                pending += islice(tasks, 1)
                for chunk in chunks:
                    if isinstance(chunk, PartBoundary):
                        chunk = b"".join(chunk.list_missing(end_frames))
                    if chunk:
                        yield chunk
                    await asyncio.sleep(0)  # Sending does not yield to the live stream by itself.
        finally:
            for task in pending:
                task.cancel()
            await asyncio.gather(*pending, return_exceptions=True)


def split_frames(frames: range) -> Iterator[range]:
    """Split at multiples of `PART_FRAMES`, so that no two parts replay the same block."""
    for start in range(frames.start - frames.start % PART_FRAMES, frames.stop, PART_FRAMES):
        yield range(max(start, frames.start), min(start + PART_FRAMES, frames.stop))


def generate_maps_part(
    reader: LogReader, frames: range, part: range, *, name: ExportFormat, use_recovered: bool
) -> Iterator[bytes]:
    band = reader.configuration.band
    with open_with_archive(reader, part) if use_recovered else nullcontext() as database:
        saved = recovered.iterate_saved(reader, database, part)
        if name == "jsonl":
            maps = (each for item in saved for each in recovered.describe_maps(band, item))
            yield from generate_json_lines(maps)
            return
        if part.start == frames.start:
            yield maps_csv.HEADER
        yield from maps_csv.generate_rows(band, saved)


def _encode_sigmf_header(reader: LogReader, frames: range) -> bytes:
    with open_snapshot(reader, frames.stop) as database:
        all_channels = range(reader.configuration.band.channel_count)
        EmissionSearch(reader, database).check_selection(frames, all_channels)
        code = counts.sum_channels(reader, database, frames).vector.item(counts.WORST_LIMIT)
    return sigmf.encode_header(reader.configuration.band, frames, counts.decode_limit(code))


def generate_sigmf_part(
    reader: LogReader, frames: range, part: range
) -> Iterator[bytes | PartBoundary]:
    band, is_first = reader.configuration.band, part.start == frames.start
    # The space keeps the download of an idle band from timing out.
    yield _encode_sigmf_header(reader, frames) if is_first else b" "
    with open_snapshot(reader, part.stop) as database:
        require_rows(database, part.start)
        search, maps = EmissionSearch(reader, database), []
        search.check_selection(part, range(band.channel_count))
        earlier = search.list_open(get_block_start(part.start))
        emissions = list(earlier) if is_first else []
        for block_maps, block_emissions in search.replay_blocks(part):
            maps += [record for record in block_maps if record.frame in part]
            emissions += block_emissions
        recovered_maps = (item.record for item in recovered.read_maps(database, part))
        spans = sigmf.list_spans(read_regions(database), part, maps, recovered_maps)
    entering = [
        replace(
            item,
            start_frame=part.start,
            end_frame=min(item.end_frame, frames.stop),
            start_uncertain=True,
        )
        for item in ([] if is_first else earlier)
        if item.end_frame > part.start
    ]
    yield PartBoundary(
        [
            (item, b"".join(sigmf.generate_annotations(band, frames, [], [item])))
            for item in entering
        ],
        [item for item in emissions if item.end_frame > part.stop],
    )
    yield from sigmf.generate_annotations(band, frames, spans, emissions)
    if part.stop == frames.stop:
        yield sigmf.FOOTER
