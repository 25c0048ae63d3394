"""The participation of maps that are still on time, on lossy links and with too little CPU."""

import pytest

from tests.simulator.checkers import participation
from tests.simulator.simulation import run_seed
from tests.simulator.world import ViolationError


@pytest.mark.xfail(raises=ViolationError, reason="journal/decisions/scheduling/evidence.md#limits")
@pytest.mark.parametrize("seed", [86])
def test_timely_maps_keep_the_participation(monkeypatch, seed):
    monkeypatch.setattr(participation, "MAX_LATENCY_S", 0)
    run_seed("bottleneck", seed)
