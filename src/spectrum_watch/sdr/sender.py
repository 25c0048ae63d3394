"""Runs a radio: one thread reads frames, a pool analyses them, and the caller's thread sends."""

import hashlib
import logging
import math
import queue
import secrets
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import ExitStack
from typing import NamedTuple, Self

import numpy as np

from spectrum_watch.client.radio import Radio
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.durability import write_file
from spectrum_watch.sdr.channelizer import Channelizer
from spectrum_watch.sdr.detector import Detection, Detector, Projector
from spectrum_watch.sdr.samples import SampleFrame, Tuning

MAX_CLIPPED_SHARE = 0.01
"""Less clipping raises the noise floor by a bound of its intermodulation products."""
MAX_QUEUED_FRAME_COUNT = 256
POLL_PERIOD_S = 0.1
PROGRESS_TIMEOUT_S = 3.0
WARNING_PERIOD_S = 10.0

_ADVICE = {
    "clipped": "the converter clips; lower the SDR's gain",
    "overloaded": "the CPU does not keep up; lower --duty-cycle, or give the radio more cores",
    "future_frame": "this machine's clock is ahead of the cluster's",
    "frame_closed": "they arrived after their maps. Unless the receiver was down, check this "
    "machine's clock and the SDR's block size",
    "conflict": "the receiver has other measurements of those frames",
    "log_full": "the receiver's measurement log is full",
    "disk_error": "the receiver cannot write its measurement log",
    "dropped": "the receiver has been unreachable for too long",
}

logger = logging.getLogger(__name__)


class Analyser(NamedTuple):
    channelizer: Channelizer
    detector: Detector


class _Job(NamedTuple):
    frame: int
    result: Future[Detection | str]
    """A string is the reason why the frame has no measurement."""


def load_projector(cluster: Cluster, receiver_id: int) -> Projector:
    """Derive the matrix from a private seed, which is stored so that a restart keeps the matrix."""
    path = cluster.get_data_directory(NodeId(Role.RADIO, receiver_id)) / "matrix_seed"
    if not path.exists():
        write_file(path, secrets.token_bytes(32), private=True)
    # With the id, radios that were cloned from one disk image still have independent matrices.
    seed = int.from_bytes(hashlib.sha256(b"%d:%b" % (receiver_id, path.read_bytes())).digest())
    band = cluster.configuration.band
    shape = band.channel_count, band.projection_count
    entries = np.random.default_rng([seed, 2**32]).standard_normal(shape, np.float32)
    return Projector(entries * np.float32(band.projection_count**-0.5), seed)


class Sender:
    """A context manager. It gives the same samples to every receiver of `receiver_ids`."""

    def __init__(
        self,
        cluster: Cluster,
        receiver_ids: Sequence[int],
        analysers: Mapping[Tuning, Analyser],
        thread_count: int,
    ) -> None:
        self._band, self._analysers = cluster.configuration.band, analysers
        self._max_wait_s = cluster.configuration.timing.latency_budget_ms / 2000
        self._projectors = [load_projector(cluster, number) for number in receiver_ids]
        with ExitStack() as stack:
            self._radios = [
                stack.enter_context(Radio(cluster, number, projector.columns.T))
                for number, projector in zip(receiver_ids, self._projectors, strict=True)
            ]
            self._pool = ThreadPoolExecutor(thread_count)
            stack.callback(self._pool.shutdown, cancel_futures=True)
            self._stack = stack.pop_all()
        self._jobs: queue.Queue[_Job | Exception | None] = queue.Queue(MAX_QUEUED_FRAME_COUNT)
        self._omitted: Counter[str] = Counter()
        self._warned: Counter[str] = Counter()
        self._warning_times: dict[str, float] = {}
        self._poll_time = 0.0

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._stack.close()

    @property
    def counters(self) -> Counter[str]:
        """Those of the radios, and the measurements omitted as `clipped` or `overloaded`."""
        return sum((radio.counters for radio in self._radios), self._omitted)

    def wait_until_ready(self) -> None:
        self._poll_while_decreasing(lambda radio: not radio.is_ready)
        for radio in self._radios:
            radio.wait_until_ready()

    def send_frames(self, frames: Iterable[SampleFrame], *, is_live: bool) -> None:
        """Send each frame at its end, or at once if `is_live`. Then wait for the answers."""
        threading.Thread(target=self._submit_frames, args=(frames, is_live), daemon=True).start()
        next_frame = None
        while isinstance(job := self._take_job(), _Job):
            while not wait([job.result], POLL_PERIOD_S).done:
                self._poll_radios()
            if not is_live:
                if job.frame != next_frame:
                    self._skip_to(job.frame)
                self._wait_until(self._band.get_start_time(job.frame + 1))
            next_frame = job.frame + 1
            if isinstance(result := job.result.result(), str):
                self._omitted[result] += len(self._radios)
                self._skip_to(next_frame)
            else:
                for radio, projector in zip(self._radios, self._projectors, strict=True):
                    radio.send(job.frame, projector.project_detection(result))
        self._poll_while_decreasing(lambda radio: radio.unacknowledged_count)
        for radio in self._radios:
            radio.wait_until_acknowledged()
        if job:
            raise job

    def _submit_frames(self, frames: Iterable[SampleFrame], is_live: bool) -> None:
        try:
            for item in frames:
                due_time = time.time() if is_live else self._band.get_start_time(item.frame + 1)
                result = self._pool.submit(self._analyse_frame, item, due_time)
                self._jobs.put(_Job(item.frame, result))
        except Exception as error:
            self._jobs.put(error)
        else:
            self._jobs.put(None)

    def _analyse_frame(self, item: SampleFrame, due_time: float) -> Detection | str:
        if time.time() > due_time + self._max_wait_s:  # A backlog would make every frame late.
            return "overloaded"
        channelizer, detector = self._analysers[item.tuning]
        spectrum = channelizer.measure_spectrum(item.components)
        if spectrum.clipping.share > MAX_CLIPPED_SHARE:
            return "clipped"
        return detector.detect_channels(spectrum)

    def _take_job(self) -> _Job | Exception | None:
        while True:
            self._poll_radios()
            try:
                return self._jobs.get(timeout=POLL_PERIOD_S)
            except queue.Empty:
                continue

    def _skip_to(self, frame: int) -> None:
        for radio in self._radios:
            radio.skip_to(frame)

    def _wait_until(self, unix_time: float) -> None:
        if (delay_s := unix_time - time.time()) > WARNING_PERIOD_S:
            logger.warning("the recording's next frame is due in %.0f s", delay_s)
        while (delay_s := unix_time - time.time()) > 0:
            time.sleep(min(delay_s, POLL_PERIOD_S))
            if delay_s > POLL_PERIOD_S:
                self._poll_radios()

    def _poll_while_decreasing(self, count_pending: Callable[[Radio], int]) -> None:
        """Keep every link alive, which a radio's own `wait_` method does only for its own."""
        lowest_count, deadline = math.inf, math.inf
        while (count := sum(map(count_pending, self._radios))) and time.monotonic() < deadline:
            if count < lowest_count:
                lowest_count, deadline = count, time.monotonic() + PROGRESS_TIMEOUT_S
            self._poll_time = 0
            self._poll_radios()
            time.sleep(0.005)

    def _poll_radios(self) -> None:
        if (now := time.monotonic()) < self._poll_time:
            return
        self._poll_time = now + POLL_PERIOD_S
        for radio in self._radios:
            radio.poll()
        for reason, count in (self.counters - self._warned).items():
            if reason in _ADVICE and now > self._warning_times.get(reason, -math.inf):
                logger.warning("%d measurements %s: %s", count, reason, _ADVICE[reason])
                self._warned[reason] += count
                self._warning_times[reason] = now + WARNING_PERIOD_S
