"""Compare ways to make a receiver's group commit durable.
See journal/decisions/receiver/measurement-log.md.

    python -m experiments.measurement_logs DIRECTORY [--receivers N]

Every receiver is a process that commits 50 measurements twice a second, at its own phase.
"""

import argparse
import itertools
import multiprocessing
import os
import sqlite3
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

PREALLOCATED_BYTES = 1 << 15
COMMIT_PERIOD_S = 0.5
SLOTS = [bytes(range(256)) + bytes(12)] * 50
BATCH = b"".join(SLOTS)

Commit = Callable[[], object]


def open_overwritten_file(path: Path) -> Commit:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
    os.write(descriptor, bytes(PREALLOCATED_BYTES))
    offsets = itertools.cycle((0, len(BATCH)))
    return lambda: os.pwrite(descriptor, BATCH, next(offsets))


def open_appended_file(path: Path) -> Commit:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC | os.O_APPEND)
    return lambda: os.write(descriptor, BATCH)


def open_database(path: Path) -> Commit:
    connection = sqlite3.connect(path)
    connection.executescript(
        "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;"
        "CREATE TABLE measurements (frame INTEGER PRIMARY KEY, data BLOB)"
    )

    def commit() -> None:
        with connection:
            connection.execute("DELETE FROM measurements")
            connection.executemany("INSERT INTO measurements VALUES (?, ?)", enumerate(SLOTS))

    return commit


LOGS = {"overwrite": open_overwritten_file, "append": open_appended_file, "SQLite": open_database}


def measure_commits(name: str, path: Path, start_time: float, count: int) -> list[list[float]]:
    """Return each commit's elapsed and CPU seconds."""
    commit, rows = LOGS[name](path), []
    for index in range(count):
        time.sleep(max(start_time + index * COMMIT_PERIOD_S - time.monotonic(), 0))
        started_at, cpu_s = time.monotonic(), time.process_time()
        commit()
        rows.append([time.monotonic() - started_at, time.process_time() - cpu_s])
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--receivers", type=int, default=200)
    parser.add_argument("--commit-count", type=int, default=10)
    options = parser.parse_args()
    print("| Log | p50 ms | p99 ms | Mean CPU µs |\n|---|---|---|---|")
    with multiprocessing.get_context("fork").Pool(options.receivers) as pool:
        for name in LOGS:
            with tempfile.TemporaryDirectory(dir=options.directory) as directory:
                phases_s = np.linspace(0, COMMIT_PERIOD_S, options.receivers, endpoint=False)
                jobs = [
                    (name, Path(directory, str(number)), start_time, options.commit_count)
                    for number, start_time in enumerate(time.monotonic() + 2 + phases_s)
                ]
                elapsed_s, cpu_s = np.concatenate(pool.starmap(measure_commits, jobs, 1)).T
            p50, p99 = np.percentile(1000 * elapsed_s, (50, 99))
            print(f"| {name} | {p50:.2f} | {p99:.2f} | {1e6 * cpu_s.mean():.0f} |", flush=True)


if __name__ == "__main__":
    main()
