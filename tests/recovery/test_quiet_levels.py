import numpy as np
import pytest

from benchmarks.fusion import Fleet
from spectrum_watch.recovery.query import LEVEL_CODES_PER_DB
from spectrum_watch.recovery.quiet_levels import SAMPLE_COUNT, SAMPLE_STRIDE, QuietLevels
from spectrum_watch.recovery.receiver_levels import ReceiverLevels
from spectrum_watch.simulation.scenarios import RadioArray, Scenario
from tests.recovery.support import create_matrices

COUNT = 40
LONG = 3 * SAMPLE_COUNT * SAMPLE_STRIDE
"""Frames, enough to learn any change."""


class Band:
    """Receivers whose units differ by up to 200 dB."""

    def __init__(self, seed=0):
        self.generator = np.random.default_rng(seed)
        self.noise_db = self.generator.uniform(-100, 100, COUNT)
        self.front_ends = np.zeros(COUNT, np.uint16)
        self.quiet_levels = QuietLevels()

    def run(self, frame_count, excess_db=0, ids=range(COUNT), is_crowded=False):
        """Return how many of the frames are `saturated`."""
        ids, saturated_count = np.array(ids, np.uint16), 0
        for _ in range(frame_count):
            levels_db = self.noise_db + excess_db + self.generator.normal(0, 1, COUNT)
            codes = 2 * (levels_db * LEVEL_CODES_PER_DB / 2).astype(np.int32)
            levels = ReceiverLevels(ids, self.front_ends[ids], codes[ids])
            self.quiet_levels.learn_frame(levels, is_crowded)
            saturated_count += self.quiet_levels.is_exceeded(levels)
        return saturated_count

    def restart(self):
        self.quiet_levels = QuietLevels.decode(self.quiet_levels.encode())


@pytest.fixture
def band():
    band = Band()
    band.run(LONG)
    return band


@pytest.mark.parametrize("seed", range(8))
def test_only_a_signal_saturates_while_the_fleet_changes(seed):
    band = Band(seed)
    generator, excess_db = band.generator, 0
    band.run(LONG)
    for _ in range(25):
        changed = generator.choice(COUNT, generator.integers(8), replace=False)
        band.noise_db[changed] = generator.uniform(-100, 100, len(changed))
        band.front_ends[changed] += 1
        excess_db = generator.choice([excess_db, 0, 6, 14, 60])
        faults_db = np.where(generator.random(COUNT) < 0.1, generator.choice([-80, 80], COUNT), 0)
        faults_db[changed] = 0
        ids = generator.permutation(COUNT)[: generator.integers(24, COUNT + 1)]
        saturated_count = band.run(5, excess_db + faults_db, ids) + band.run(LONG, excess_db)
        assert saturated_count == (5 + LONG) * (excess_db > 10)
        if generator.random() < 0.3:
            band.restart()


def test_signal_that_rises_or_spreads_slowly_does_not_raise_the_level(band):
    level_db = band.quiet_levels.level_db
    for excess_db in range(13):
        band.run(LONG, excess_db)
    assert band.run(5, 13) == 5
    for count in range(0, COUNT, 4):
        assert band.run(LONG, 30 * (np.arange(COUNT) < count)) == LONG * (count > COUNT / 2)
    assert band.quiet_levels.level_db == level_db


@pytest.mark.parametrize("index", range(SAMPLE_COUNT + SAMPLE_STRIDE))
def test_one_quiet_frame_does_not_lower_the_level(index):
    band = Band()
    assert band.run(index) + band.run(1, -60) + band.run(LONG) == 0


def test_receivers_that_are_quiet_in_turn_do_not_lower_the_level(band):
    for first in range(0, COUNT, 10):
        band.noise_db -= 1.5
        band.run(LONG, -80 * np.isin(range(COUNT), range(first, first + 10)))
    assert band.run(LONG) == 0


def test_whole_fleet_can_be_recalibrated(band):
    band.noise_db += 90
    band.front_ends += 1
    assert band.run(LONG) == 0
    assert band.run(5, 15) == 5


@pytest.mark.parametrize("shift_db", [-100, 100])
@pytest.mark.parametrize("group_size", [5, COUNT])
def test_fixed_level_does_not_keep_its_unit_after_a_recalibration(band, shift_db, group_size):
    level_db = band.quiet_levels.level_db
    band.quiet_levels.fix_level(level_db)
    for first in range(0, COUNT, group_size):
        band.noise_db[first : first + group_size] += shift_db
        band.front_ends[first : first + group_size] += 1
        assert band.run(LONG) == 0
    band.restart()
    assert band.run(5, 15) == 5
    assert band.quiet_levels.level_db == pytest.approx(level_db + shift_db, abs=2)


@pytest.mark.parametrize(("raised_count", "saturated_count"), [(13, 0), (COUNT, 5)])
def test_replaced_majority_inherits_only_the_whole_fleets_excess(
    band, raised_count, saturated_count
):
    excess_db = 15 * (np.arange(COUNT) < raised_count)
    band.run(LONG, excess_db)
    band.front_ends[13:] += 1
    band.run(LONG, excess_db)
    assert (band.run(5, excess_db), band.run(LONG)) == (saturated_count, 0)


def test_frame_from_before_a_replacement_is_compared_with_the_replaced_levels(band):
    band.noise_db += 40
    band.front_ends += 1
    band.run(LONG)
    band.restart()
    band.noise_db -= 40
    band.front_ends -= 1
    assert (band.run(1, 20), band.run(1)) == (1, 0)


def test_crowded_frames_give_an_upper_bound_that_falls_but_never_rises():
    band = Band()
    band.run(SAMPLE_COUNT, 40, is_crowded=True)
    assert band.run(LONG, 55) == LONG
    band.run(LONG, 20, is_crowded=True)
    band.run(LONG, 60, is_crowded=True)
    assert band.run(LONG, 35) == LONG
    assert band.run(LONG) == 0


def test_start_in_a_full_band_is_corrected_once_it_clears():
    band = Band()
    assert band.run(LONG, 30) + band.run(LONG) == 0
    assert band.run(LONG, 30) == LONG


@pytest.mark.parametrize("frame_count", [0, LONG])
def test_fixed_level_applies_at_once_and_stays(frame_count):
    band = Band()
    band.run(frame_count, 30)
    level_db = round(float(np.sort(band.noise_db)[COUNT // 2 - 1]), 1)
    band.quiet_levels.fix_level(level_db)
    assert band.run(LONG, 30) == LONG
    band.restart()
    assert band.run(LONG, -30) + band.run(LONG, 0, np.argsort(band.noise_db)[16:]) == 0
    assert (band.quiet_levels.level_db, band.quiet_levels.is_fixed) == (level_db, True)


def list_flags(quiet_levels, fleet, frames):
    flags = []
    for frame in frames:
        levels = fleet.solve(np.float32(frame)).occupancy.levels
        quiet_levels.learn_frame(levels)
        flags.append(quiet_levels.is_exceeded(levels))
    return flags


@pytest.mark.parametrize("name", ["mixed", "faulty", "co-sited", "near-far", "quantized", "surge"])
def test_ordinary_traffic_stays_under_the_limit(name):
    empty, radios = (RadioArray(Scenario(key, 3), range(48)) for key in ("empty", name))
    frames = [empty.generate_measurements(frame) for frame in range(SAMPLE_COUNT)]
    frames += [radios.generate_measurements(frame) for frame in range(0, 20_000, 1000)]
    assert not any(list_flags(QuietLevels(), Fleet(radios.matrices), frames))


def test_noiseless_fleet_is_not_saturated_by_stronger_channels():
    matrices, generator = create_matrices(32, 32, 256), np.random.default_rng(0)
    amplitudes = generator.standard_normal((2 * SAMPLE_COUNT, 32, 3))
    amplitudes[SAMPLE_COUNT:] *= 1000
    frames = np.einsum("lmk,flk->flm", matrices[:, :, :3], amplitudes)
    assert not any(list_flags(QuietLevels(), Fleet(matrices), frames))


@pytest.mark.parametrize("is_noisy_first", [False, True])
def test_noiseless_frames_do_not_make_noisy_ones_saturated(is_noisy_first):
    matrices, generator = create_matrices(32, 32, 256), np.random.default_rng(0)
    fleet, quiet_levels = Fleet(matrices), QuietLevels()

    def run_frames(count, channel_count, noise):
        amplitudes = generator.standard_normal((count, 32, channel_count))
        frames = np.einsum("lmk,flk->flm", matrices[:, :, :channel_count], amplitudes)
        return list_flags(quiet_levels, fleet, frames + generator.normal(0, noise, frames.shape))

    run_frames(SAMPLE_COUNT * is_noisy_first, 3, 0.1)
    run_frames(SAMPLE_COUNT * SAMPLE_STRIDE, 3, 0)
    assert all(run_frames(2, 256, 0))
    assert not any(run_frames(3, 3, 0.1))


@pytest.mark.parametrize("change", ["none", "matrix", "scale", "calibration"])
def test_answers_show_a_changed_front_end(change):
    matrices, quiet_levels = create_matrices(64, 32, 256), QuietLevels()
    noise = np.random.default_rng(0).standard_normal((SAMPLE_COUNT, 32, 32))
    list_flags(quiet_levels, Fleet(matrices[:32]), noise)
    changed = {"matrix": matrices[32:], "scale": matrices[:32] / 2}
    fleet = Fleet(changed.get(change, matrices[:32]))
    for pursuit in fleet.pursuits:
        pursuit.set_calibration(-1.0 if change == "calibration" else 0.0)
    assert set(list_flags(quiet_levels, fleet, 100 * noise)) == {change == "none"}
