"""Fills the kernel cache in parallel processes, so that loading a role finds its kernels there.

See journal/decisions/operations/parallel-compilation.md.
"""

import gc
import inspect
import os
import sys
import time
from collections import defaultdict
from collections.abc import Collection, Iterable
from contextlib import suppress
from functools import cache, partial
from pathlib import Path
from pkgutil import resolve_name
from typing import Any

from numba import njit

from spectrum_watch.cluster.capacity import count_cores, measure_memory_bytes
from spectrum_watch.cluster.kernel_signatures import (
    KERNEL_ROLES,
    Entry,
    decode_type,
    read_entries,
)
from spectrum_watch.cluster.processes import fork_child, has_exited, stop_children
from spectrum_watch.configuration import Role
from spectrum_watch.recovery.kernel_cache import (
    CACHED_KERNELS,
    has_writable_cache,
    needs_compilation,
)

BYTES_PER_PROCESS = 1 << 30
POLL_PERIOD_S = 0.05

Job = list[tuple[Any, Entry]]
"""Kernels that share subroutines, which each process compiles for itself."""


def precompile_kernels(roles: Collection[Role] = KERNEL_ROLES) -> None:
    """Compile the kernels that the cache lacks, and report the progress on standard error."""
    jobs = _list_jobs(roles)
    if not all(map(has_writable_cache, CACHED_KERNELS)):
        _print_status(
            "Compiling kernels, for a minute or two at every start, because no cache directory is "
            "writable. Set NUMBA_CACHE_DIR to one."
        )
    if not jobs:
        return
    process_count = max(min(count_cores(), measure_memory_bytes() // BYTES_PER_PROCESS), 1)
    total_count, done_count, start = sum(map(len, jobs)), 0, time.monotonic()
    _report_progress(0, total_count, start)
    njit(lambda: 0)()  # The children inherit the initialized compiler.
    running: dict[int, Job] = {}
    try:
        while jobs or running:
            while len(running) < process_count and (job := _take_ready_job(jobs, running.values())):
                if process_count == 1:  # One process compiles each subroutine only once.
                    _compile_job(job)
                    _report_progress(done_count := done_count + len(job), total_count, start)
                else:
                    running[fork_child(partial(_compile_in_child, job))] = job
            time.sleep(POLL_PERIOD_S)
            for pid in list(filter(has_exited, running)):
                done_count += len(running.pop(pid))
                os.waitpid(pid, 0)
                _report_progress(done_count, total_count, start)
    finally:
        stop_children(running, 0)


def _list_jobs(roles: Collection[Role]) -> list[Job]:
    """Return the jobs that start the longest chains of callers first, by their source code."""
    kernels: Job = []
    for entry in read_entries():
        if set(entry.roles) & set(roles):
            with suppress(ImportError, AttributeError):  # The entry is outdated.
                if needs_compilation(kernel := resolve_name(entry.kernel)):
                    kernels.append((kernel, entry))
    pending = {kernel for kernel, _ in kernels}

    @cache
    def compute_height(kernel: Any) -> int:
        return max(
            (1 + compute_height(item) for item in _find_callees(kernel) & pending), default=0
        )

    @cache
    def measure_chain_bytes(kernel: Any) -> int:
        callers = (item for item in pending if kernel in _find_callees(item))
        size = Path(inspect.getfile(kernel.py_func)).stat().st_size
        return size + max(map(measure_chain_bytes, callers), default=0)

    jobs: dict[tuple[str, int], Job] = defaultdict(list)
    for kernel, entry in sorted(kernels, key=lambda item: -measure_chain_bytes(item[0])):
        jobs[kernel.__module__, compute_height(kernel)].append((kernel, entry))
    return list(jobs.values())


@cache
def _find_callees(kernel: Any) -> frozenset[Any]:
    """Return this package's functions that `kernel` can call by a global name, at any depth."""
    function = getattr(kernel, "py_func", kernel)
    values = map(function.__globals__.get, function.__code__.co_names)
    callees = {
        item
        for item in values
        if inspect.isfunction(getattr(item, "py_func", item))
        and item.__module__.startswith("spectrum_watch.")
    }
    return frozenset(callees.union(*map(_find_callees, callees)))


def _take_ready_job(jobs: list[Job], running: Iterable[Job]) -> Job | None:
    """Remove the first job that finds its callees in the cache, and so does not compile them."""
    pending = {kernel for job in (*jobs, *running) for kernel, _ in job}
    for index, job in enumerate(jobs):
        if not any(_find_callees(kernel) & pending for kernel, _ in job):
            return jobs.pop(index)
    return None


def _compile_in_child(job: Job) -> None:
    gc.disable()  # Collections take a tenth of the compiler's time, and free little.
    _compile_job(job)


def _compile_job(job: Job) -> None:
    for kernel, entry in job:
        # With an outdated entry this fails. Any other error recurs when the role is loaded.
        with suppress(Exception):
            kernel.compile(tuple(map(decode_type, entry.arguments)))


def _report_progress(done_count: int, total_count: int, start: float) -> None:
    is_overwritten = sys.stderr.isatty() and done_count < total_count
    _print_status(
        f"Compiling kernels, only at the first start: {done_count} of {total_count} "
        f"after {time.monotonic() - start:.0f} s",
        "\r" if is_overwritten else "\n",
    )


def _print_status(text: str, end: str = "\n") -> None:
    with suppress(OSError):  # A log on a full disk must not prevent a start.
        print(text, end=end, file=sys.stderr, flush=True)
