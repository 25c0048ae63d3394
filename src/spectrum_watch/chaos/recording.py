"""Radios and subscribers that record what they send and receive, through the public clients."""

import gc
import hashlib
import itertools
import math
import time
from collections.abc import Iterable, Iterator
from functools import partial
from typing import Any, Self

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from spectrum_watch.api import OccupancyMap, RecoveredMap, RecoveredMapPage
from spectrum_watch.chaos import history
from spectrum_watch.chaos.history import DELIVERY, RadioHistory, allocate_shared
from spectrum_watch.client.radio import Radio
from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.cluster.processes import fork_child, has_exited, stop_children
from spectrum_watch.configuration import Cluster
from spectrum_watch.protocol.ingest import Acknowledgement, Refusal
from spectrum_watch.simulation.harness import connect_subscriber


class RecordingRadio(Radio):
    """`frame_offsets[radio]` is the error of that radio's clock, in frames."""

    def __init__(
        self,
        radios: RadioHistory,
        frame_offsets: NDArray[np.int64],
        cluster: Cluster,
        receiver_id: int,
        matrix: ArrayLike,
    ) -> None:
        index = radios.receiver_ids.index(receiver_id)
        # Indexing a memoryview is several times cheaper than indexing an array.
        self._flags = radios.flags[:, index].data
        self._delays = radios.acknowledgement_delays[:, index].data
        self._stray_results = radios.stray_results[index]
        self._frame_offset = frame_offsets[index:].data
        self._base_frame = radios.base_frame
        self._period_s = cluster.configuration.band.frame_period_ms / 1000
        self._previous = (0, b"")
        super().__init__(cluster, receiver_id, matrix, self._record_result)

    def send(self, frame: int, values: ArrayLike) -> None:
        row = frame - self._base_frame
        if offset := self._frame_offset[0]:
            super().send(frame + offset, values)
        elif row < len(self._flags):
            super().send(frame, values)
            flags = history.SENT
            delay_s = time.time() - (frame + 1) * self._period_s
            if self.is_ready and delay_s <= history.PUNCTUAL_DELAY_S:
                flags |= history.PUNCTUAL
            array = np.asarray(values)
            data = array.tobytes()
            if 0 < array.dot(array) < math.inf and self._previous != (frame - 1, data):
                flags |= history.VALID
            self._previous = frame, data
            self._flags[row] |= flags

    def _record_result(self, result: Acknowledgement | Refusal) -> None:
        is_acknowledgement = isinstance(result, Acknowledgement)
        now = time.time()
        for frame in result.frames if isinstance(result, Acknowledgement) else [result.frame]:
            row = frame - self._base_frame
            delay_s = now - (frame + 1) * self._period_s
            if not 0 <= row < len(self._flags) or delay_s < -self._period_s:
                self._stray_results[int(is_acknowledgement)] += 1
            elif not is_acknowledgement:
                self._flags[row] |= history.REFUSED
            elif not self._flags[row] & history.ACKNOWLEDGED:
                self._flags[row] |= history.ACKNOWLEDGED
                self._delays[row] = min(int(abs(delay_s) / history.DELAY_UNIT_S), history.MAX_DELAY)


def describe_delivery(item: OccupancyMap) -> tuple[int, float, int]:
    now = time.time()
    digest = hashlib.blake2b(msgspec.msgpack.encode(item), digest_size=8).digest()
    return item.frame, now, int.from_bytes(digest)


def iterate_recovered_maps(client: Subscriber, frames: range) -> Iterator[RecoveredMap]:
    while frames:
        parameters = {"from_frame": frames.start, "to_frame": frames.stop}
        page = client.get_object("/v1/recovered-maps", RecoveredMapPage, parameters)
        yield from page.maps
        frames = range(page.next_frame, frames.stop)


class Subscribers:
    """Two processes per gateway: one is pinned to it, and one starts there and fails over."""

    def __init__(self, cluster: Cluster, frames: range) -> None:
        self._cluster = cluster
        self._frames = frames
        urls = cluster.get_api_urls()
        self.pinned = [f"pinned-subscriber-{number}" for number in range(len(urls))]
        self.failing_over = [f"subscriber-{number}" for number in range(len(urls))]
        self._urls = {name: [url] for name, url in zip(self.pinned, urls, strict=True)}
        self._urls |= {name: urls[n:] + urls[:n] for n, name in enumerate(self.failing_over)}
        self._rows = {name: allocate_shared((len(frames),), DELIVERY) for name in self._urls}
        self._counts = {name: allocate_shared((1,), np.int64) for name in self._urls}
        self._is_insufficient = allocate_shared((len(frames),), np.bool_)
        self.pids: dict[str, int] = {}

    def __enter__(self) -> Self:
        self.pids = {name: fork_child(partial(self._subscribe, name)) for name in self._urls}
        return self

    def __exit__(self, *_: object) -> None:
        stop_children(self.pids.values(), 1)

    def have_received(self, frame: int, names: Iterable[str] = ()) -> bool:
        """Whether each of `names` (default: all) has as many maps as end with `frame`, or died."""
        return all(
            self._counts[name][0] > frame - self._frames.start or has_exited(self.pids[name])
            for name in names or self.pids
        )

    def list_insufficient_frames(self, frames: range) -> list[int]:
        received = (np.flatnonzero(self._is_insufficient) + self._frames.start).tolist()
        return [frame for frame in received if frame in frames]

    def find_slowest_frame(self, name: str, frames: range) -> tuple[int, float] | None:
        """Return the one of `frames` that `name` received latest after its end, and that in ms."""
        rows = self._rows[name][: self._counts[name][0]]
        rows = rows[(frames.start <= rows["frame"]) & (rows["frame"] < frames.stop)]
        period_ms = self._cluster.configuration.band.frame_period_ms
        latencies_ms = 1000 * rows["time"] - (rows["frame"] + 1) * period_ms
        pairs = zip(rows["frame"].tolist(), latencies_ms.tolist(), strict=True)
        return max(pairs, key=lambda pair: pair[1], default=None)

    def collect_deliveries(self) -> dict[str, NDArray[Any]]:
        return {name: rows[: self._counts[name][0]].copy() for name, rows in self._rows.items()}

    def _subscribe(self, name: str) -> None:
        rows, count = self._rows[name], self._counts[name]
        with connect_subscriber(self._cluster, math.inf, self._urls[name]) as subscriber:
            gc.freeze()
            for item in itertools.islice(subscriber.stream_maps(self._frames.start), len(rows)):
                rows[count[0]] = describe_delivery(item)
                self._is_insufficient[count[0]] = item.status == "insufficient"
                count[0] += 1
