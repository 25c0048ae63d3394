"""What the benchmarks of real servers with a replayed fleet share."""

import multiprocessing
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from spectrum_watch.transport.server import Server

MAX_STEP_COUNT = 1 << 20


class StepMeter:
    """The CPU time of each of a forked process's calls of `Server.step`."""

    def __init__(self) -> None:
        self._values = np.frombuffer(multiprocessing.RawArray("d", MAX_STEP_COUNT))
        self._count = multiprocessing.RawValue("l")

    def run_function(self, function: Callable[..., None], *arguments) -> None:
        step = Server.step

        def measure_step(server: Server, timeout_s: float = 0) -> float:
            started_at, deadline = time.thread_time(), step(server, timeout_s)
            self._values[self._count.value % MAX_STEP_COUNT] = time.thread_time() - started_at
            self._count.value += 1
            return deadline

        Server.step = measure_step
        function(*arguments)

    def take_steps_ms(self) -> np.ndarray:
        steps_ms, self._count.value = 1e3 * self._values[: self._count.value], 0
        return steps_ms if len(steps_ms) else np.zeros(1)


def read_cpu_time_s(process_id: int | None) -> float:
    return int(Path(f"/proc/{process_id}/schedstat").read_text().split()[0]) / 1e9
