"""Measure what this machine's memory, sockets and disk allow, and the floors that follow.

    python -m benchmarks.roofline DIRECTORY

DIRECTORY must be on the disk that the nodes use. The floors hold for the current fusion rule on
`mixed`, with one tick per frame period, and leave out ingest and the simulated radios.
"""

import argparse
import multiprocessing
import os
import socket
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np
from numba import njit, prange
from threadpoolctl import threadpool_limits

from benchmarks.fusion import Fleet
from benchmarks.tables import FRAMES_PER_SECOND, format_table
from spectrum_watch.cluster.provisioning import choose_aggregator_count
from spectrum_watch.simulation.scenarios import RadioArray, Scenario

MESSAGE = bytes(256)
TICK_COUNT = 300
FRAME_COUNT = 60


def measure_median_s(operation: Callable[[], object], count: int, period_s: float = 0) -> float:
    durations = []
    for _ in range(count):
        started_at = time.perf_counter()
        operation()
        durations.append(time.perf_counter() - started_at)
        time.sleep(max(period_s - durations[-1], 0))
    return float(np.median(durations))


def measure_tree(receiver_count: int) -> tuple[float, float]:
    """Return the round trip and the CPU seconds of a tick through processes that only echo."""
    fan_outs = [choose_aggregator_count(receiver_count)]
    fan_outs.append(receiver_count // fan_outs[0])
    context = multiprocessing.get_context("fork")
    cpu_s = context.Value("d")

    def start_children(level: int) -> list[socket.socket]:
        connections = []
        with socket.create_server(("127.0.0.1", 0)) as listener:
            for _ in range(fan_outs[level] if level < len(fan_outs) else 0):
                context.Process(target=run_node, args=(listener.getsockname(), level + 1)).start()
                connections.append(listener.accept()[0])
        return connections

    def run_tick(connections: list[socket.socket]) -> None:
        for connection in connections:
            connection.sendall(MESSAGE)
        for connection in connections:
            connection.recv(len(MESSAGE), socket.MSG_WAITALL)

    def run_node(address: tuple[str, int], level: int) -> None:
        children = start_children(level)
        with socket.create_connection(address) as parent:
            before_s = time.process_time()
            for _ in range(TICK_COUNT):
                parent.recv(len(MESSAGE), socket.MSG_WAITALL)
                run_tick(children)
                parent.sendall(MESSAGE)
            used_s = time.process_time() - before_s
        with cpu_s.get_lock():
            cpu_s.value += used_s

    aggregators = start_children(0)
    round_trip_s = measure_median_s(lambda: run_tick(aggregators), TICK_COUNT, 0.01)
    for child in multiprocessing.active_children():
        child.join()
    return round_trip_s, cpu_s.value / TICK_COUNT


def measure_fsync(directory: Path) -> tuple[float, float]:
    """Return the latency and the CPU seconds of overwriting one block durably."""
    with tempfile.TemporaryFile(dir=directory) as file:

        def write_block() -> None:
            os.pwrite(file.fileno(), bytes(4096), 0)
            os.fdatasync(file.fileno())

        before_s = time.process_time()
        return measure_median_s(write_block, 300), (time.process_time() - before_s) / 300


def measure_arithmetic(
    receiver_count: int, seed: int, scenario: str = "mixed"
) -> tuple[list[int], float, float]:
    """Return iteration counts, and the seconds per frame of a receiver and of the fusion."""
    radios = RadioArray(Scenario(scenario, seed), range(receiver_count))
    frames = np.array([radios.generate_measurements(frame) for frame in range(FRAME_COUNT)])
    solutions = Fleet(radios.matrices).solve_stream(frames)
    step_s, fusion_s = np.median([(s.receiver_s, s.solver_s) for s in solutions], axis=0)
    return [solution.iteration_count for solution in solutions], step_s, fusion_s


@njit(parallel=True)
def _sum_words(blocks):
    """Reads four streams per core, which keeps more cache misses in flight than one does."""
    totals = np.empty(len(blocks), np.uint64)
    for block in prange(len(blocks)):
        first, second, third, fourth = blocks[block]
        total = np.uint64(0)
        for index in range(len(first)):
            total += first[index] + second[index] + third[index] + fourth[index]
        totals[block] = total
    return totals


def measure_scan(byte_count: int, core_count: int) -> float:
    """Return the seconds that all cores take to read `byte_count` bytes."""
    blocks = np.ones((core_count, 4, byte_count // (32 * core_count)), np.uint64)
    return measure_median_s(partial(_sum_words, blocks), 30)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--receivers", type=int, default=800)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    count, core_count = options.receivers, len(os.sched_getaffinity(0))
    threadpool_limits(1, "blas")
    round_trip_s, tick_cpu_s = measure_tree(count)  # First: it forks, and scans start threads.
    fsync_s, fsync_cpu_s = measure_fsync(options.directory)
    iteration_counts, step_s, fusion_s = measure_arithmetic(count, options.seed)
    float_size = 4 * count * Scenario.projection_count * Scenario.channel_count
    float_s = measure_scan(float_size, core_count)
    nibble_s = float_s / 8  # Measured alone, the 4-bit copies would stay in the caches.

    iterations = float(np.mean(iteration_counts))
    # A tick carries every open frame, so it does one whole frame's arithmetic on average.
    tick_s = round_trip_s + max(step_s * count / core_count, nibble_s) + fusion_s
    rows = {
        f"Read the float32 matrices ({float_size / 1e6:.0f} MB)": (
            f"{1e3 * float_s:.2f} ms, {float_size / float_s / 1e9:.0f} GB/s"
        ),
        f"Read the 4-bit matrices ({float_size / 8e6:.0f} MB), once per tick": (
            f"{1e3 * nibble_s:.2f} ms at that bandwidth"
        ),
        "Empty tick through the tree": f"{1e3 * round_trip_s:.2f} ms",
        "Wake-up and sockets, CPU per receiver and tick": f"{1e6 * tick_cpu_s / count:.1f} µs",
        "Receiver arithmetic per frame, warm caches": f"{1e6 * step_s:.1f} µs",
        "Fusion rule per frame": f"{1e3 * fusion_s:.2f} ms",
        "fdatasync of one block": f"{1e3 * fsync_s:.2f} ms, {1e6 * fsync_cpu_s:.0f} µs of CPU",
        "Iterations per frame": f"mean {iterations:.2f}, max {max(iteration_counts)}",
        "Floor: tick = empty tick + max(arithmetic, read) + fusion": f"{1e3 * tick_s:.1f} ms",
        "Floor: latency = iterations * tick + fdatasync": (
            f"mean {1e3 * (iterations * tick_s + fsync_s):.1f} ms, "
            f"max {1e3 * (max(iteration_counts) * tick_s + fsync_s):.1f} ms"
        ),
        "Floor: cores = frame rate * (wake-ups + arithmetic + fusion)": (
            f"{FRAMES_PER_SECOND * (tick_cpu_s + count * step_s + fusion_s):.1f}"
        ),
    }
    print(format_table([f"{count} receivers, {core_count} cores", "Measured"], rows.items()))


if __name__ == "__main__":
    main()
