"""Simulated radios in their own processes, on the public ingest protocol.

Each process drives a few radios. It computes measurements a few frames in advance, and sends each
when its frame ends, as a front end would.
"""

import gc
import multiprocessing
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from itertools import islice
from multiprocessing.connection import Connection
from typing import Self

import numpy as np

from spectrum_watch.client.radio import Radio
from spectrum_watch.cluster.nodes import (
    SIMULATED_RADIO_NICENESS,
    raise_descriptor_limit,
    raise_priority,
)
from spectrum_watch.cluster.processes import fork_child, has_exited, stop_children
from spectrum_watch.configuration import Band, Cluster
from spectrum_watch.errors import InputError
from spectrum_watch.simulation.batched_radio import BatchedRadio
from spectrum_watch.simulation.links import LOOPBACK
from spectrum_watch.simulation.network import Network
from spectrum_watch.simulation.sources import ScenarioSource, Signals, Source

BATCH_FRAME_COUNT = 5
POLL_BATCH_INTERVAL = 5
"""Measurements and polls are batched, since only the first of a batch runs with cold caches."""
IQ_RADIOS_PER_PROCESS = 1
"""Each takes 5 to 8 ms per frame, and a batch must not delay its first frame much."""
MAX_SLEEP_S = 0.1
"""Radios are polled during a longer wait."""
ACKNOWLEDGEMENT_TIMEOUT_S = 5.0
UNBOUNDED_FRAME_COUNT = 2**40
MIN_CLOCK_STEP_S = 5.0


class RadioFleet:
    """A context manager: wait for `is_ready`, call `start`, and optionally `collect_counters`."""

    def __init__(
        self,
        cluster: Cluster,
        source: Source,
        receiver_ids: Sequence[int],
        create_radio: Callable[..., Radio] = BatchedRadio,
        network: Network | None = None,
    ) -> None:
        self.network = network or Network([LOOPBACK] * len(cluster.configuration.receivers))
        self._create_radio = create_radio
        self._cluster = cluster
        self._source = source
        self._receiver_ids = receiver_ids
        self._pipes: dict[int, Connection] = {}

    def __enter__(self) -> Self:
        raise_descriptor_limit()
        groups = self.network.group_receivers(self._receiver_ids)
        if isinstance(self._source, ScenarioSource) and self._source.scenario.has_iq_samples:
            size = IQ_RADIOS_PER_PROCESS
            groups = [ids[n : n + size] for ids in groups for n in range(0, len(ids), size)]
        for group in groups:
            pipe, child_pipe = multiprocessing.Pipe()
            self._pipes[fork_child(partial(self._run_radios, group, child_pipe))] = pipe
            child_pipe.close()
        return self

    def __exit__(self, *_: object) -> None:
        stop_children(self._pipes, 1)

    @property
    def pids(self) -> list[int]:
        return list(self._pipes)

    @property
    def is_ready(self) -> bool:
        """Whether every radio's receiver has accepted its matrix."""
        if any(map(has_exited, self._pipes)):
            raise InputError("a simulated radio could not start; the log gives the cause")
        return all(pipe.poll() for pipe in self._pipes.values())

    def start(self, frames: range) -> None:
        for pipe in self._pipes.values():
            pipe.send(frames)

    def collect_counters(self) -> Counter[str]:
        """Wait until the last frame is sent and answered, and sum the radios' counters."""
        total: Counter[str] = Counter()
        for pipe in self._pipes.values():
            while (counters := pipe.recv()) is None:
                pass
            total += counters
        return total

    def _run_radios(self, receiver_ids: Sequence[int], pipe: Connection) -> None:
        self.network.enter_namespace(receiver_ids[0])
        signals = self._source.open_signals(receiver_ids)
        signals.get_measurements(0)
        radios = [
            self._create_radio(self._cluster, receiver_id, matrix)
            for receiver_id, matrix in zip(receiver_ids, signals.matrices, strict=True)
        ]
        _poll_until(radios, lambda: pipe.poll() or all(radio.is_ready for radio in radios))
        gc.freeze()
        pipe.send(None)
        _poll_until(radios, pipe.poll)
        raise_priority(SIMULATED_RADIO_NICENESS)
        self._send_frames(radios, signals, pipe.recv(), phase=receiver_ids[0])
        deadline = time.monotonic() + ACKNOWLEDGEMENT_TIMEOUT_S
        _poll_until(
            radios,
            lambda: (
                time.monotonic() > deadline
                or not any(radio.unacknowledged_count for radio in radios)
            ),
        )
        pipe.send(sum((radio.counters for radio in radios), Counter[str]()))
        _poll_until(radios, lambda: False)  # A restarted receiver may still need its matrix.

    def _send_frames(
        self, radios: list[Radio], signals: Signals, frames: range, phase: int
    ) -> None:
        """`phase` makes the processes compute their batches, and poll, in different frames."""
        band = self._cluster.configuration.band
        for radio in radios:
            radio.skip_to(frames.start)
        remaining_frames = iterate_frames(band, frames)
        size, batch_index = 1 + phase % BATCH_FRAME_COUNT, phase // BATCH_FRAME_COUNT
        while batch := list(islice(remaining_frames, size)):
            size, batch_index = BATCH_FRAME_COUNT, batch_index + 1
            indices = [self._source.get_index(frame, frames.start) for frame in batch]
            measurements = np.stack([signals.get_measurements(index) for index in indices], 1)
            _wait_until(radios, band.get_start_time(batch[0]))
            remaining_s = band.get_start_time(batch[-1] + 1) - time.time()
            for radio, rows in zip(radios, measurements, strict=True):
                if batch_index % POLL_BATCH_INTERVAL == 0:
                    radio.poll()
                if remaining_s < MAX_SLEEP_S and isinstance(radio, BatchedRadio):
                    radio.prepare_measurements(batch, rows, is_late=remaining_s <= 0)
            for index, frame in enumerate(batch):
                pairs = list(zip(radios, measurements[:, index], strict=True))
                _wait_until(radios, band.get_start_time(frame + 1))
                for radio, values in pairs:
                    radio.send(frame, values)


def iterate_frames(band: Band, frames: range) -> Iterator[int]:
    """Yield `frames`. An unbounded run omits those that a forward clock step or a suspend skips."""
    frame, offset_s = frames.start, time.time() - time.monotonic()
    while frame < frames.stop:
        yield frame
        frame += 1
        previous_offset_s, offset_s = offset_s, time.time() - time.monotonic()
        if len(frames) == UNBOUNDED_FRAME_COUNT and offset_s > previous_offset_s + MIN_CLOCK_STEP_S:
            frame = max(frame, band.get_frame(time.time()))


def _wait_until(radios: list[Radio], unix_time: float) -> None:
    _poll_until(radios, lambda: unix_time - time.time() < MAX_SLEEP_S)
    if (delay_s := unix_time - time.time()) > 0:
        time.sleep(delay_s)


def _poll_until(radios: list[Radio], condition: Callable[[], bool]) -> None:
    while not condition():
        for radio in radios:
            radio.poll()
        time.sleep(0.005)
