"""Time one receiver's ingest and measurement log on a real disk, through an outage that fills it.

python -m benchmarks.measurement_log DIRECTORY
"""

import argparse
import resource
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from spectrum_watch.cluster.provisioning import Layout, create_cluster
from spectrum_watch.configuration import Configuration
from spectrum_watch.protocol.ingest import Matrix, Measurement
from spectrum_watch.receiver.data_files import LOG_FILE, MANIFEST_FILE
from spectrum_watch.receiver.disk import Disk
from spectrum_watch.receiver.ingest import Ingest

COMMIT_FRAME_COUNT = 50
HEALTHY_FRAME_COUNT = 60_000
PAGE_BYTES = 4096
GENERATOR = np.random.default_rng(0)
VALUES = [row.tobytes() for row in GENERATOR.standard_normal((1009, 64), np.float32)]


class Driver:
    """Runs an `Ingest` in virtual time, in which `now` is Unix time."""

    def __init__(self, configuration: Configuration, directory: Path) -> None:
        self.frame = configuration.first_frame
        self.page_count = 0
        self.disk = Disk(directory)
        self.ingest = Ingest(
            configuration, 0, self.disk.files, lambda _: None, Counter(), lambda: self.frame / 100
        )

    def send_frames(self, count: int, *, is_closed: bool, is_saved: bool) -> None:
        for frame in range(self.frame, self.frame + count):
            self.frame, now = frame + 1, (frame + 1) / 100
            self.ingest.observe_cluster(10 * self.frame, frame * is_closed, frame * is_saved, now)
            self.ingest.handle_message(Measurement(frame, VALUES[frame % len(VALUES)]), now)
            if frame % COMMIT_FRAME_COUNT == 0 and (writes := self.ingest.start_commit(now)):
                self.disk.perform_writes(writes)
                for name, offset, data in writes:
                    if name != MANIFEST_FILE:  # It is not synced, so it is rarely written back.
                        self.page_count += -(-(offset % PAGE_BYTES + len(data)) // PAGE_BYTES)
                self.ingest.finish_commit(writes, None)


@contextmanager
def report_step(name: str, count: int) -> Iterator[None]:
    start_s = time.process_time()
    yield
    cpu_us = 1e6 * (time.process_time() - start_s) / count
    memory_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1000
    print(f"| {name} | {cpu_us:,.1f} | {memory_mb:.0f} |", flush=True)


def run_benchmark(directory: Path) -> None:
    configuration = create_cluster(directory, Layout([(0, 0, "default")] * 32)).configuration
    capacity = configuration.measurement_log_frames
    driver = Driver(configuration, directory)
    matrix = GENERATOR.standard_normal((64, 4096), np.float32)
    driver.ingest.handle_message(Matrix(matrix.tobytes()), 0)
    print("| Step | CPU µs | Peak memory, MB |\n|---|---|---|")
    with report_step("A frame while maps are saved", HEALTHY_FRAME_COUNT):
        driver.send_frames(HEALTHY_FRAME_COUNT, is_closed=True, is_saved=True)
    daily_bytes = (driver.page_count * PAGE_BYTES - matrix.nbytes) * 8.64e6 / HEALTHY_FRAME_COUNT
    healthy_bytes = len(driver.disk.files[LOG_FILE])
    with report_step("A frame in an outage", capacity):
        driver.send_frames(capacity, is_closed=False, is_saved=False)
    with report_step("A frame that the full log refuses", 10_000):
        driver.send_frames(10_000, is_closed=False, is_saved=False)
    with report_step("A start with a full log", 1):
        ingest = Driver(configuration, directory).ingest
    frames = range(driver.ingest.closed_end_frame, driver.ingest.closed_end_frame + 360_000)
    with report_step("Classifying one hour", 1):
        ingest.classify_span(frames.start, frames.stop)
    with report_step("Reading a frame", len(frames)):
        assert all(map(ingest.get_measurement, frames))
    print(f"\nLog: {healthy_bytes:,} bytes healthy, {len(driver.disk.files[LOG_FILE]):,} full.")
    print(f"Writes: {daily_bytes / 1e9:.2f} GB a day in pages of {PAGE_BYTES} bytes.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    threadpool_limits(1)  # As in a receiver.
    with tempfile.TemporaryDirectory(dir=parser.parse_args().directory) as temporary:
        run_benchmark(Path(temporary))
