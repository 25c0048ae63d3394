"""A cached kernel is compiled again after an edit to any file that it depends on."""

import os
import subprocess
import sys

import pytest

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


def run_kernel(directory, preamble=""):
    """Return the kernel's result and its count of cache hits, from a new process."""
    environment = os.environ | dict.fromkeys(
        ("NUMBA_CACHE_DIR", "XDG_CACHE_HOME"), str(directory / "cache")
    )
    command = [sys.executable, "-B", "-c", preamble + PROGRAM]
    output = subprocess.check_output(command, cwd=directory, env=environment)
    return tuple(map(int, output.split()))


@pytest.fixture(autouse=True)
def package(tmp_path):
    package = tmp_path / "sample"
    package.mkdir()
    for name, source in SOURCES.items():
        (package / name).write_text(source)
    return package


def test_truncated_cache_file_is_replaced(tmp_path):
    run_kernel(tmp_path)
    for pattern in ("*.nbi", "*.nbc"):
        (path,) = tmp_path.rglob(pattern)
        os.truncate(path, path.stat().st_size // 2)
        assert run_kernel(tmp_path) == (11, 0)
    assert run_kernel(tmp_path) == (11, 1)


def test_kernel_runs_on_a_full_disk(tmp_path):
    preamble = "import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (100, 100)); "
    assert run_kernel(tmp_path, preamble) == (11, 0)


def test_kernel_runs_without_a_writable_cache_directory(tmp_path, package):
    for path in (tmp_path / "cache", package / "__pycache__"):
        path.touch()
    assert run_kernel(tmp_path) == (11, 0)


def test_only_an_edit_to_a_dependency_invalidates_the_cache(tmp_path, package):
    assert run_kernel(tmp_path) == (11, 0)
    (package / "unrelated.py").write_text("STEP = 5\n")
    assert run_kernel(tmp_path) == (11, 1)
    (package / "limits.py").write_text("STEP = 2\n")
    assert run_kernel(tmp_path) == (12, 0)


def test_flipped_bit_in_machine_code_is_not_loaded(tmp_path):
    run_kernel(tmp_path)
    (path,) = tmp_path.rglob("*.nbc")
    data = bytearray(path.read_bytes())
    data[data.index(b"\x7fELF") + 66] ^= 1
    path.write_bytes(data)
    assert run_kernel(tmp_path) == (11, 0)
    assert run_kernel(tmp_path) == (11, 1)


def test_code_of_another_signature_is_not_loaded(tmp_path):
    run_kernel(tmp_path)
    run_kernel(tmp_path, "from sample.caller import run; run(0.5); ")
    integer_path, float_path = sorted(tmp_path.rglob("*.nbc"))
    integer_path.write_bytes(float_path.read_bytes())
    assert run_kernel(tmp_path) == (11, 0)
