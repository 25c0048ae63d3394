import os
import subprocess
import sys

from numba.core.caching import NullCache

from spectrum_watch.aggregator import credits
from spectrum_watch.cluster import precompilation
from spectrum_watch.cluster.kernel_signatures import (
    KERNEL_ROLES,
    decode_type,
    encode_type,
    generate_entries,
    read_entries,
)
from spectrum_watch.cluster.precompilation import precompile_kernels

SCRIPT = """
from spectrum_watch.aggregator import credits
from spectrum_watch.cluster import precompilation
from spectrum_watch.cluster.kernel_signatures import Entry, read_entries

entries = [entry for entry in read_entries() if "aggregator.credits" in entry.kernel]
entries.append(Entry("spectrum_watch.aggregator.credits:removed", ["aggregator"], []))
entries.append(Entry("spectrum_watch.receiver.kernels:find_row", ["aggregator"], ["int64"]))
precompilation.read_entries = lambda: entries
precompilation.count_cores = lambda: 2
precompilation.precompile_kernels()
credits.compile_credit_kernels()
statistics = credits._take_credits.stats
print(len(statistics.cache_hits), len(statistics.cache_misses))
"""


def test_signatures_are_current():
    precompile_kernels()
    generate_entries()  # Compiles what the file lacks.
    assert read_entries() == generate_entries(), "run `make kernel-signatures`"


def test_types_survive_decoding():
    for entry in read_entries():
        assert [encode_type(decode_type(item)) for item in entry.arguments] == entry.arguments


def test_children_fill_the_cache_despite_outdated_entries(tmp_path):
    environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path)}
    result = subprocess.run(
        [sys.executable, "-c", SCRIPT], env=environment, capture_output=True, text=True, timeout=240
    )
    assert result.stdout == "1 0\n", result.stderr
    assert "Compiling kernels, only at the first start: 3 of 3" in result.stderr


def test_every_job_starts_after_those_of_its_callees(monkeypatch):
    monkeypatch.setattr(precompilation, "needs_compilation", lambda _: True)
    jobs, stages = precompilation._list_jobs(KERNEL_ROLES), {}
    for stage in range(len(jobs)):
        running = []
        while job := precompilation._take_ready_job(jobs, running):
            running.append(job)
            stages |= {kernel.__name__: stage for kernel, _ in job}
    assert not jobs
    names = "write_pursuit_answer", "write_covariance_answer", "answer_tasks", "follow_requests"
    assert [stages[name] for name in names] == [0, 0, 1, 2]


def test_start_without_a_writable_cache_says_so(monkeypatch, capsys):
    monkeypatch.setattr(credits._take_credits, "_cache", NullCache())
    precompile_kernels(roles=())
    assert "Set NUMBA_CACHE_DIR" in capsys.readouterr().err
