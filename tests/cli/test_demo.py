"""How the demo chooses and reduces its load. `test_temporary_clusters.py` runs it."""

import pytest

from spectrum_watch.cli import demo
from spectrum_watch.cli.demo import BacklogError, Load, detect_backlog, list_loads


@pytest.mark.parametrize(
    ("core_count", "memory_gib", "expected"),
    [
        (64, 256, (800, 10)),
        (32, 64, (800, 10)),
        (32, 4, (256, 10)),
        (2, 8, (32, 10)),
        (1, 1, (32, 20)),
    ],
)
def test_loads_start_within_the_machine_and_descend(core_count, memory_gib, expected):
    loads = list_loads(core_count, memory_gib << 30)
    assert (loads[0], loads[-1]) == (expected, (32, 40))
    rates = [load.receiver_count / load.frame_period_ms for load in loads]
    assert rates == sorted(set(rates), reverse=True)


@pytest.mark.parametrize(
    ("core_count", "expected"), [(32, [10, 20, 40, 100]), (4, [40, 100]), (1, [100])]
)
def test_iq_loads_have_the_smallest_roster(core_count, expected):
    assert demo.list_iq_loads(core_count) == [Load(32, period_ms) for period_ms in expected]


@pytest.mark.parametrize("latencies_ms", [[900] * 290 + [50] * 700, [50] * 1000 + [9000] * 1000])
def test_short_or_later_backlog_is_tolerated(latencies_ms):
    maps = list(enumerate(latencies_ms))
    assert list(detect_backlog(maps, 10)) == maps


@pytest.mark.parametrize("latencies_ms", [[201, 201, 150] * 200, [50, 6001]])
def test_lasting_or_large_early_backlog_is_detected(latencies_ms):
    with pytest.raises(BacklogError):
        list(detect_backlog(enumerate(latencies_ms), 10))


def test_backlog_restarts_with_a_smaller_load_and_says_so(monkeypatch, capsys, caplog):
    caplog.set_level("WARNING")  # Restores the level that the command raises.
    attempts = []

    def run_cluster(load, tally, duration_s, base_port, *, may_shrink):
        attempts.append(load)
        if may_shrink:
            raise BacklogError

    monkeypatch.setattr(demo, "_run_cluster", run_cluster)
    monkeypatch.setattr(demo, "count_cores", lambda: 2)
    demo.run_demo()
    assert attempts == [Load(32, 10), Load(32, 20), Load(32, 40)]
    output = " ".join(capsys.readouterr().out.split())
    assert "the demo uses 32 receivers at 100 frames/s" in output
    assert "falls behind with 32 receivers at 50 frames/s" in output
