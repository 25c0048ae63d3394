import numpy as np
import pytest

from benchmarks.detection_limit import CASES, validate_limit
from benchmarks.fusion import Fleet
from spectrum_watch.recovery.quiet_levels import SAMPLE_COUNT
from tests.recovery.support import create_matrices


@pytest.mark.parametrize(
    "name",
    [
        "Quiet",
        "`mixed`, emitter without fading",
        "`mixed`, calibrated gains of ±20 dB",
        "`mixed`, noise figures of ±6 dB",
        "`crowded`",
        "10 channels, no noise",
    ],
)
def test_injected_emitter_is_listed_within_2_db_of_the_limit(name):
    assert abs(validate_limit(CASES[name], 32, 20, seed=1).error_db) <= 2


def test_limit_holds_for_the_sub_band_with_the_weakest_columns():
    matrices = create_matrices(32, 32, 256)
    frame = np.random.default_rng(0).standard_normal((32, 32), np.float32)
    flat_db = Fleet(matrices).solve(frame).occupancy.detection_limit_db
    matrices[:, :, :64] /= 10
    limit_db = Fleet(matrices).solve(frame).occupancy.detection_limit_db
    assert limit_db == pytest.approx(flat_db + 20, abs=0.5)


@pytest.mark.parametrize("receiver_count", [32, 100, 800])
def test_no_strong_channel_is_reported_idle(receiver_count):
    """A map that omits one is `saturated`. Unless it is full, its limit exceeds their power."""
    generator = np.random.default_rng(0)
    matrices = generator.standard_normal((receiver_count, 64, 4096), np.float32)
    matrices /= np.sqrt(np.einsum("lmn,lmn->ln", matrices, matrices))[:, None]
    fleet = Fleet(matrices)
    counts = [0] * SAMPLE_COUNT + [1, 20, 35, 47, 48, 60, 100, 150, 300, 600, 1000, 1500, 4096, 0]
    counts += (2 ** generator.uniform(0, 12, 8)).astype(int).tolist()
    occupied = [generator.choice(4096, count, replace=False) for count in counts]
    frames = generator.standard_normal((len(counts), receiver_count, 64), np.float32)
    for frame, channels in zip(frames, occupied, strict=True):
        amplitudes = np.zeros((receiver_count, 4096, 1), np.float32)
        amplitudes[:, channels, 0] = 10 * generator.standard_normal((receiver_count, len(channels)))
        frame += (matrices @ amplitudes)[..., 0]
    for solution, channels in zip(fleet.solve_stream(frames), occupied, strict=True):
        result = solution.occupancy
        if set(result.channels) != set(channels):
            assert result.saturated, len(channels)
            assert len(result.channels) == 48 or result.detection_limit_db > 20, len(channels)
