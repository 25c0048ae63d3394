"""A cached kernel is compiled again after an edit to any file that it depends on."""

import os
import subprocess
import sys

SOURCES = {
    "__init__.py": "",
    "limits.py": "STEP = 1\n",
    "unrelated.py": "",
    "callee.py": (
        "from numba import njit\n"
        "from sample import limits\n"
        "add_step = njit(lambda value: value + limits.STEP)\n"
    ),
    "caller.py": (
        "from sample.callee import add_step\n"
        "from spectrum_watch.recovery.kernel_cache import compile_cached\n"
        "@compile_cached()\n"
        "def run(value):\n"
        "    return add_step(value)\n"
    ),
}
PROGRAM = "from sample.caller import run; print(run(10), len(run.stats.cache_hits))"


def run_kernel(directory):
    """Return the kernel's result and its count of cache hits, from a new process."""
    environment = os.environ | {"NUMBA_CACHE_DIR": str(directory / "cache")}
    command = [sys.executable, "-B", "-c", PROGRAM]
    output = subprocess.check_output(command, cwd=directory, env=environment)
    return tuple(map(int, output.split()))


def test_only_an_edit_to_a_dependency_invalidates_the_cache(tmp_path):
    package = tmp_path / "sample"
    package.mkdir()
    for name, source in SOURCES.items():
        (package / name).write_text(source)
    assert run_kernel(tmp_path) == (11, 0)
    (package / "unrelated.py").write_text("STEP = 5\n")
    assert run_kernel(tmp_path) == (11, 1)
    (package / "limits.py").write_text("STEP = 2\n")
    assert run_kernel(tmp_path) == (12, 0)
