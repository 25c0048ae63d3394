import numpy as np
import pytest

from benchmarks.fusion import Fleet, encode_measurements
from benchmarks.worlds import World, create_matrix
from spectrum_watch.recovery.crowding import (
    MAX_UNEXPLAINED_SHARE,
    CrowdingMonitor,
    Spread,
    compute_evidence,
    estimate_unexplained_share,
)
from spectrum_watch.recovery.iteration import Iteration
from spectrum_watch.recovery.occupancy import Occupancy
from spectrum_watch.recovery.planner import Policy, plan_first_query, plan_query
from spectrum_watch.recovery.reference import Reference
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.recovery.verifier import verify_frame
from spectrum_watch.simulation.scenarios import RadioArray, Scenario
from tests.recovery.support import create_matrices, list_flags_after_quiet_band

MINIMUM_ROSTER = range(32)


def generate_frames(name, frame_count):
    radios = RadioArray(Scenario(name, seed=0), MINIMUM_ROSTER)
    return [radios.generate_measurements(frame) for frame in range(frame_count)]


def list_saturated_flags(fleet, frames):
    return [solution.occupancy.saturated for solution in fleet.solve_stream(np.array(frames))]


@pytest.fixture(scope="module")
def fleet():
    return Fleet(RadioArray(Scenario(seed=0), MINIMUM_ROSTER).matrices)


@pytest.mark.parametrize("name", ["crowded", "jammed"])
def test_minimum_roster_flags_a_crowded_band_until_it_clears(fleet, name):
    flags = list_saturated_flags(fleet, generate_frames(name, 60) + generate_frames("empty", 20))
    assert all(flags[15:60])
    assert not any(flags[65:])


@pytest.mark.parametrize("name", ["empty", "mixed", "limit-20", "channel-noise", "faulty"])
def test_minimum_roster_does_not_flag_a_sparse_band(fleet, name):
    assert not any(list_saturated_flags(fleet, generate_frames(name, 100)))


def test_large_roster_is_not_affected_by_earlier_frames():
    shape, monitor = Shape(64, 4096), CrowdingMonitor()
    for spread, is_saturated in [(Spread(300, 80), True)] + [(Spread(6, 6), False)] * 100:
        frame = Occupancy(is_saturated, (), (), (), 0, compute_evidence(shape, 800, spread))
        assert monitor.classify_frame(frame) == frame


@pytest.mark.parametrize(
    ("shape", "contributor_count", "fitted_count"), [(Shape(16, 128), 9, 2), (Shape(8, 24), 5, 5)]
)
def test_idle_channels_of_a_small_shape_never_reach_the_share_limit(
    shape, contributor_count, fitted_count
):
    size, generator = shape.projection_count, np.random.default_rng(0)
    terms = size * generator.beta(
        0.5, (size - 1) / 2, (5000, shape.channel_count, contributor_count)
    )
    shares = [
        estimate_unexplained_share(shape, contributor_count, fitted_count, row)
        for row in terms.mean(axis=2)
    ]
    assert max(shares) < MAX_UNEXPLAINED_SHARE


def test_overfull_band_of_graded_power_is_saturated_in_every_frame():
    radios = RadioArray(Scenario("over-full", seed=0), range(100))
    frames = [radios.generate_measurements(frame) for frame in range(60)]
    assert all(list_saturated_flags(Fleet(radios.matrices), frames))


def test_idle_votes_do_not_saturate_a_nearly_full_band():
    radios = RadioArray(Scenario("surge", seed=0), range(200))
    frames = [f for f in range(200) if len(radios.traffic.get_emitters(f).channels) == 45][:20]
    measurements = np.array([radios.generate_measurements(frame) for frame in frames])
    solutions = Fleet(radios.matrices).solve_stream(measurements)
    # An unexplained share of 0.15, a third of the limit.
    assert max(solution.occupancy.crowding_evidence for solution in solutions) < -7


def test_saturation_survives_a_failover_and_ends_when_the_band_clears(fleet):
    monitor = CrowdingMonitor()
    monitor.resume_saturation()
    frames = generate_frames("crowded", 10) + generate_frames("empty", 6)
    flags = [monitor.classify_frame(fleet.solve(frame).occupancy).saturated for frame in frames]
    assert all(flags[:10])
    assert not flags[-1]


@pytest.mark.parametrize("name", ["empty", "mixed", "limit-20"])
def test_crowded_band_is_saturated_from_its_first_frame(fleet, name):
    frames = generate_frames(name, 10) + generate_frames("crowded", 12)
    assert list_saturated_flags(fleet, frames) == [False] * 10 + [True] * 12


def test_three_crowded_frames_alone_are_saturated_in_a_small_roster(fleet):
    frames = generate_frames("mixed", 10) + generate_frames("crowded", 3)
    assert list_saturated_flags(fleet, frames) == [False] * 10 + [True] * 3


def test_600_equal_channels_are_saturated_in_a_small_roster():
    world = World(0, 32, wide_area_count=600, wide_area_db=(20, 20))
    matrices = np.array([create_matrix(world, index) for index in range(32)])
    assert all(list_flags_after_quiet_band(world, matrices, 20))


def create_band_with_spurs(channel_count, is_noiseless=False):
    """Return matrices and 20 frames. Each of the first 12 receivers has noise and five spurs.

    The others have only noise, or none if `is_noiseless`; all receivers then hear four carriers.
    """
    matrices, generator = create_matrices(48, 64, channel_count), np.random.default_rng(0)
    matrices /= np.linalg.norm(matrices, axis=1, keepdims=True)
    frames = generator.standard_normal((20, 48, 64))
    for receiver in range(12):
        columns = matrices[receiver][:, generator.choice(channel_count, 5, replace=False)]
        frames[:, receiver] += 100 * generator.standard_normal((20, 5)) @ columns.T
    if is_noiseless:
        frames[:, 12:] = 0
        amplitudes = 1000 * np.random.default_rng(1).standard_normal((20, 48, 4), np.float32)
        frames += np.einsum("lmk,flk->flm", matrices[:, :, :4], amplitudes)
    return matrices, frames.astype(np.float32)


@pytest.mark.parametrize("channel_count", [512, 4096])
@pytest.mark.parametrize("is_noiseless", [False, True])
def test_status_matches_the_reference_if_12_of_48_receivers_have_five_spurs(
    channel_count, is_noiseless
):
    matrices, frames = create_band_with_spurs(channel_count, is_noiseless)
    expected = [result.saturated for result in Reference(matrices, 1).run_consecutive(frames)]
    assert list_saturated_flags(Fleet(matrices), frames) == expected


@pytest.mark.parametrize("seed", range(12))
def test_status_equals_the_reference_with_random_spurs(seed):
    """A third of the bands have no noise, and a third are crowded. Frames within one standard
    error of a limit may differ, since only doubtful frames are audited."""
    generator = np.random.default_rng(seed)
    receiver_count, channel_count = generator.choice([32, 48]), generator.choice([512, 1024, 4096])
    matrices = create_matrices(receiver_count, 64, channel_count) / 8
    faulty_count, gains = generator.integers(6, 14), np.zeros((receiver_count, channel_count))
    gains[:, :6] = 20
    for receiver in range(faulty_count):
        gains[receiver, generator.choice(channel_count, 5)] = 10 ** generator.uniform(1, 2.2, 5)
    if seed % 3 == 2:
        gains[:, -150:] += 8 * (generator.random((receiver_count, 150)) < 0.2)
    amplitudes = np.float32(gains * generator.standard_normal((12, *gains.shape)))
    noise = generator.standard_normal((12, receiver_count, 64), np.float32)
    noise[:, faulty_count:] *= seed % 3 != 1
    frames = np.einsum("lmn,fln->flm", matrices, amplitudes) + noise
    fleet, expected_results = Fleet(matrices), Reference(matrices, 1).run(frames)
    for frame, expected in zip(frames, expected_results, strict=True):
        result = fleet.solve(frame).occupancy
        if expected.crowding_evidence < -1 and not expected.saturated:
            assert result.crowding_evidence <= 0
        if expected.crowding_evidence > 1:
            assert result.crowding_evidence > 0
        if result.saturated != expected.saturated:
            assert result.crowding_evidence == pytest.approx(expected.crowding_evidence, abs=1)


@pytest.mark.parametrize(("crowded_count", "coverage"), [(100, 1), (100, 0.2)])
def test_crowded_band_is_saturated_if_12_of_48_receivers_have_an_exact_fit(crowded_count, coverage):
    """The reference reports `ok`, since those receivers' terms of 0 lower the scores' variance."""
    matrices, generator = create_matrices(48, 64, 4096), np.random.default_rng(0)
    gains = np.float32(generator.random((48, 4 + crowded_count)) < coverage)
    gains[36:], gains[:, :4] = 0, 10
    amplitudes = gains * generator.standard_normal((20, *gains.shape), np.float32)
    frames = np.einsum("lmk,flk->flm", matrices[:, :, : 30 * gains.shape[1] : 30], amplitudes)
    assert all(list_saturated_flags(Fleet(matrices), frames))


def test_score_audit_is_not_used_once_the_contributors_have_dependent_terms():
    """48 more receivers answer from the audit on. One of their sub-bands has more noise."""
    matrices, frames = create_band_with_spurs(512, is_noiseless=True)
    world = World(0, 48, "sub-band", channel_count=512)
    others = np.array([create_matrix(world, receiver) for receiver in range(48)])
    noise = np.random.default_rng(0).standard_normal((48, 64), np.float32)
    noise[:, ::8] *= 2
    fleet, policy = Fleet(np.concatenate([matrices, others])), Policy(48, False)
    measurements = encode_measurements(np.concatenate([frames[0], noise]))
    responders = encode_measurements(frames[0])
    iterations, query = [], plan_first_query(fleet.shape, [], policy)
    while not iterations or not verify_frame(fleet.shape, iterations):
        query = plan_query(fleet.shape, iterations, policy) if iterations else query
        responders = measurements if query.is_audit else responders
        iterations.append(Iteration(query, fleet.collect(query, responders)))
    assert [item.query.layout.scan_count for item in iterations if item.query.is_audit] == [1, 3]


def test_regional_crowding_is_saturated_if_three_noisy_receivers_have_spurs():
    """12 of 32 receivers each hear a fifth of 96 adjacent carriers."""
    matrices, generator = create_matrices(32, 64, 256), np.random.default_rng(0)
    matrices /= np.linalg.norm(matrices, axis=1, keepdims=True)
    gains = np.zeros((32, 256))
    levels_db = generator.normal(10, 8, (12, 96))
    gains[:12, :96] = (generator.random((12, 96)) < 0.2) * 10 ** (levels_db / 20)
    gains[:, 200:210] = 18
    for receiver in range(29, 32):
        gains[receiver, generator.choice(256, 5)] = 60
    amplitudes = gains * generator.standard_normal((40, 32, 256))
    noise = generator.standard_normal((40, 32, 64))
    frames = np.float32(np.einsum("lmn,fln->flm", matrices, amplitudes) + noise)
    expected = [result.saturated for result in Reference(matrices, 1).run_consecutive(frames)]
    assert sum(list_saturated_flags(Fleet(matrices), frames)) >= sum(expected) > 20
