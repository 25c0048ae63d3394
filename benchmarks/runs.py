"""Runs one benchmark command, and records what else happened on the machine meanwhile."""

import json
import os
import secrets
import signal
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

from spectrum_watch.configuration import Cluster
from spectrum_watch.simulation.usage import measure_memory_mb, read_unused_seconds

Result = dict[str, Any]


@dataclass(frozen=True)
class Run:
    label: str
    arguments: str
    """What follows `python -m`. {seed} is a fresh seed and {directory} an empty directory."""
    core_count: int | None = None
    memory_period_s: float | None = None
    """How often to sample the memory of a cluster in {directory}."""


def execute_run(run: Run, parent_directory: Path, timeout_s: float) -> Result:
    """Return the command's JSON object (else its text, as `output`) with the run's conditions."""
    with (
        tempfile.TemporaryDirectory(dir=parent_directory) as directory,
        tempfile.TemporaryFile("w+") as output,
    ):
        seed = secrets.randbelow(2**31)
        arguments = [word.format(seed=seed, directory=directory) for word in run.arguments.split()]
        command = [sys.executable, "-m", *arguments]
        if run.core_count:
            cores = sorted(os.sched_getaffinity(0))[: run.core_count]
            if len(cores) < run.core_count:
                return {"label": f"{run.label} (skipped: {len(cores)} cores are available)"}
            command = ["taskset", "--cpu-list", ",".join(map(str, cores)), *command]
        result: Result = {"label": run.label, "command": command, "started_at": time.time()}
        for option, value in pairwise(arguments):
            if option == "--receivers":
                result["receiver_count"] = int(value)
        with subprocess.Popen(command, stdout=output) as process:
            result |= _monitor_process(process, Path(directory), run.memory_period_s, timeout_s)
        output.seek(0)
        text = output.read()
    return result | (json.loads(text) if text.startswith("{") else {"output": text})


def _monitor_process(
    process: subprocess.Popen[bytes], directory: Path, period_s: float | None, timeout_s: float
) -> Result:
    steal_cores, memory_samples = [], []
    started_at = sampled_at = time.monotonic()
    steal_s, is_interrupted = read_unused_seconds()["steal_cores"], False
    while process.poll() is None:
        time.sleep(1)
        now, total_s = time.monotonic(), read_unused_seconds()["steal_cores"]
        steal_cores.append(round((total_s - steal_s) / (now - sampled_at), 2))
        sampled_at, steal_s = now, total_s
        if period_s and now - started_at >= period_s * (len(memory_samples) + 1):
            memory_samples.append((round(now - started_at), _sample_memory_mb(directory)))
        if now - started_at > timeout_s and not is_interrupted:
            process.send_signal(signal.SIGINT)
            is_interrupted = True
    return {
        "exit_code": process.returncode,
        "steal_cores_by_second": steal_cores,
        "memory_mb_by_second": {second: sizes for second, sizes in memory_samples if sizes},
    }


def _sample_memory_mb(directory: Path) -> dict[str, int]:
    try:
        (path,) = directory.glob("*/cluster.toml")
        return measure_memory_mb(Cluster.load(path.parent))
    except (OSError, ValueError):  # The cluster has not started yet, or has stopped.
        return {}
