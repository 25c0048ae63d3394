"""Fills the kernel cache in parallel processes, so that loading a role finds its kernels there.

See journal/decisions/operations/parallel-compilation.md.
"""

import inspect
import os
import sys
import time
from collections import defaultdict
from collections.abc import Collection
from contextlib import suppress
from functools import partial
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
from spectrum_watch.recovery.kernel_cache import needs_compilation

BYTES_PER_PROCESS = 1 << 30
POLL_PERIOD_S = 0.05

Job = list[tuple[Any, Entry]]
"""Kernels that share subroutines, which each process compiles for itself."""


def precompile_kernels(roles: Collection[Role] = KERNEL_ROLES) -> None:
    """Compile the kernels that the cache lacks, and report the progress on standard error."""
    if not (jobs := _list_jobs(roles)):
        return
    process_count = max(min(count_cores(), measure_memory_bytes() // BYTES_PER_PROCESS), 1)
    total_count, done_count, start = sum(map(len, jobs)), 0, time.monotonic()
    _report_progress(0, total_count, start)
    njit(lambda: 0)()  # The children inherit the initialized compiler.
    running: dict[int, Job] = {}
    try:
        while jobs or running:
            while jobs and len(running) < process_count:
                job = jobs.pop(0)
                if process_count == 1:  # One process compiles each subroutine only once.
                    _compile_job(job)
                    _report_progress(done_count := done_count + len(job), total_count, start)
                else:
                    running[fork_child(partial(_compile_job, job))] = job
            time.sleep(POLL_PERIOD_S)
            for pid in list(filter(has_exited, running)):
                done_count += len(running.pop(pid))
                os.waitpid(pid, 0)
                _report_progress(done_count, total_count, start)
    finally:
        stop_children(running, 0)


def _list_jobs(roles: Collection[Role]) -> list[Job]:
    """Return the jobs with the most source code first, since they take longest."""
    jobs: dict[str, Job] = defaultdict(list)
    for entry in read_entries():
        if set(entry.roles) & set(roles):
            with suppress(ImportError, AttributeError):  # The entry is outdated.
                if needs_compilation(kernel := resolve_name(entry.kernel)):
                    module = kernel.__module__
                    is_numeric = module.startswith("spectrum_watch.recovery.")
                    jobs[module if is_numeric else module.split(".")[1]].append((kernel, entry))
    return sorted(jobs.values(), key=_measure_source_bytes, reverse=True)


def _measure_source_bytes(job: Job) -> int:
    return sum(Path(n).stat().st_size for n in {inspect.getfile(k.py_func) for k, _ in job})


def _compile_job(job: Job) -> None:
    for kernel, entry in job:
        # With an outdated entry this fails. Any other error recurs when the role is loaded.
        with suppress(Exception):
            kernel.compile(tuple(map(decode_type, entry.arguments)))


def _report_progress(done_count: int, total_count: int, start: float) -> None:
    is_overwritten = sys.stderr.isatty() and done_count < total_count
    with suppress(OSError):  # A log on a full disk must not prevent a start.
        print(
            f"Compiling kernels, only at the first start: {done_count} of {total_count} "
            f"after {time.monotonic() - start:.0f} s",
            end="\r" if is_overwritten else "\n",
            file=sys.stderr,
            flush=True,
        )
