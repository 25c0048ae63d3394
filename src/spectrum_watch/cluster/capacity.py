"""The cores and memory that this process may use. A container's limits hide behind the host's."""

import os
from pathlib import Path

from spectrum_watch.errors import InputError

CGROUP_DIRECTORY = Path("/sys/fs/cgroup")


def count_cores() -> int:
    core_count = len(os.sched_getaffinity(0))
    match _read_limit("cpu.max"):
        case [quota_us, period_us]:
            return min(core_count, max(quota_us // period_us, 1))
    return core_count


def measure_memory_bytes() -> int:
    physical_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return min([physical_bytes, *_read_limit("memory.max")])


def require_memory(size_bytes: int, purpose: str) -> None:
    """Refuse work that the kernel would end by killing processes."""
    if size_bytes > (limit_bytes := measure_memory_bytes()):
        raise InputError(
            f"{purpose} need at least {size_bytes / 1e9:,.1f} GB of memory, "
            f"but this machine has {limit_bytes / 1e9:,.1f} GB"
        )


def _read_limit(name: str) -> list[int]:
    """Return the integers in a cgroup v2 file, or none if it is absent or says `max`."""
    try:
        return [int(word) for word in (CGROUP_DIRECTORY / name).read_text().split()]
    except (OSError, ValueError):
        return []
