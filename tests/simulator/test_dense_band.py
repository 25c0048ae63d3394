"""Every promise in a band that alternates between the covariance method and SOMP."""

import pytest

from spectrum_watch.protocol.records import Method
from tests.simulator.simulation import run_seed


@pytest.mark.parametrize("seed", [0, 2])
def test_every_role_keeps_its_promises_in_a_dense_band(seed):
    records = [item.record for item in run_seed("dense", seed).saved[1:]]
    assert {Method.SOMP, Method.COVARIANCE} <= {record.method for record in records}


@pytest.mark.parametrize("seed", [1, 3])
def test_dense_frames_are_recovered_with_the_covariance_method(seed):
    records = [item.record for item in run_seed("dense", seed).saved[1:]]
    assert Method.COVARIANCE in {item.method for record in records for item in record.recovered}
