import numpy as np
import pytest
from scipy.optimize import brentq

from benchmarks.fusion import Fleet, Schedule, encode_measurements
from spectrum_watch.api.supporters import rests_on_one_receiver
from spectrum_watch.protocol.records import LIMIT_BOUND
from spectrum_watch.recovery import methods
from spectrum_watch.recovery.iteration import Iteration
from spectrum_watch.recovery.occupancy import Occupancy
from spectrum_watch.recovery.planner import (
    Policy,
    count_unpinned_iterations,
    plan_first_query,
    plan_query,
)
from spectrum_watch.recovery.statistics import compute_threshold
from spectrum_watch.recovery.sums import ScoreSum
from spectrum_watch.recovery.verifier import verify_frame
from tests.recovery.support import Band, compute_scores


def create_recent(*channel_lists):
    return [Occupancy(False, tuple(c), (10.0,) * len(c), (1,) * len(c), 0) for c in channel_lists]


def run_iterations(shape, policy, collect, max_iteration_count=16):
    """Return the result and the iterations. `collect(query, iteration number)` gives each sum."""
    query, iterations = plan_first_query(shape, (), policy), []
    while True:
        iterations.append(Iteration(query, collect(query, len(iterations) + 1)))
        if occupancy := verify_frame(shape, iterations):
            return occupancy, iterations
        assert len(iterations) < max_iteration_count
        query = plan_query(shape, iterations, policy)


def solve_with_responders(band, frame, list_responders):
    """Return the result, and the reference's over the last iteration's responders."""
    measurements = encode_measurements(frame)

    def collect(query, number):
        return band.fleet.collect(query, {r: measurements[r] for r in list_responders(number)})

    occupancy, iterations = run_iterations(band.shape, Policy(len(frame), False), collect)
    mask = np.array([[iterations[-1].total.contributors >> r & 1 for r in range(len(frame))]], bool)
    return occupancy.channels, band.reference.run(frame[None], mask)[0].channels


def solve_frames(band, frames):
    """Return the solutions, and the indices of those whose channels differ from the reference's."""
    solutions = [band.fleet.solve(frame) for frame in frames]
    expected = band.reference.run(np.array(frames))
    pairs = enumerate(zip(solutions, expected, strict=True))
    return solutions, [i for i, (s, e) in pairs if s.occupancy.channels != e.channels]


@pytest.mark.parametrize(
    ("active_count", "snr_db"), [(0, (0, 0)), (8, (20, 20)), (8, (0, 30)), (8, (3, 9))]
)
def test_equals_the_reference(band, active_count, snr_db):
    frames = [band.create_frame(seed, active_count, snr_db)[0] for seed in range(200)]
    solutions, mismatches = solve_frames(band, frames)
    assert len(mismatches) <= 1
    assert not any(solution.occupancy.saturated for solution in solutions)
    assert np.mean([solution.iteration_count for solution in solutions]) < 4.5


@pytest.mark.parametrize(
    ("sizes", "kind"),
    [
        ((10, 32, 256), "gaussian"),
        ((20, 64, 4096), "gaussian"),
        ((200, 8, 24), "gaussian"),
        ((3000, 16, 100), "gaussian"),
        ((64, 32, 256), "signs"),
        ((64, 32, 256), "binary"),
        ((64, 32, 256), "filtered"),
    ],
    ids=str,
)
def test_equals_the_reference_for_other_fleets(sizes, kind):
    band = Band(*sizes, kind)
    frames = [band.create_frame(seed, 4, (-5, 25))[0] for seed in range(20)]
    solutions, mismatches = solve_frames(band, frames)
    assert mismatches == []
    assert any(solution.occupancy.channels for solution in solutions)


@pytest.mark.parametrize("scale", [1e-30, 1, 1e30])
def test_noiseless_frames_give_the_true_channels(band, scale):
    for seed in range(10):
        frame, truth = band.create_frame(seed, 1 + seed, (0, 40), noise=0)
        occupancy = band.fleet.solve(frame * np.float32(scale), create_recent((0, 1))).occupancy
        assert (occupancy.channels, occupancy.saturated) == (truth, False)


def test_spur_needs_several_receivers_and_reports_their_count(large_band):
    frame, truth = large_band.create_frame(0, 4, (10, 10))
    frame[0] += 1e3 * large_band.matrices[0, :, 1000]
    frame[10:30] += 1e3 * large_band.matrices[10:30, :, 1023]
    occupancy = large_band.fleet.solve(frame).occupancy
    assert occupancy.channels == (*truth, 1023)
    assert 15 <= occupancy.supporter_counts[-1] <= 25
    assert min(occupancy.supporter_counts[:-1]) > 90


def test_scores_are_leave_one_out(band):
    frame, truth = band.create_frame(0, 5, (10, 25))
    occupancy = band.fleet.solve(frame).occupancy
    sums = [compute_scores(band.matrices, frame, set(truth) - {c})[c] for c in truth]
    expected = (np.array(sums) - 64) / np.sqrt(64 * band.shape.term_variance)
    np.testing.assert_allclose(occupancy.scores, expected, atol=0.2)
    assert occupancy.residual_level_db == pytest.approx(0, abs=0.7)


@pytest.mark.parametrize(
    ("active_count", "snr_db"), [(27, (15, 35)), (40, (20, 20)), (70, (20, 20)), (130, (20, 20))]
)
def test_overfull_band_is_saturated_at_bounded_cost(large_band, active_count, snr_db):
    cases = [large_band.create_frame(seed, active_count, snr_db) for seed in range(6)]
    expected = large_band.reference.run(np.array([frame for frame, _ in cases]))
    for (frame, truth), result in zip(cases, expected, strict=True):
        solution = large_band.fleet.solve(frame)
        assert solution.occupancy.saturated
        assert set(solution.occupancy.channels) <= set(truth)
        assert len(solution.occupancy.channels) >= len(result.channels) - 2
        assert solution.iteration_count <= 4
        assert solution.byte_count < 6000


def test_hint_changes_only_the_iteration_count(band):
    frame, truth = band.create_frame(0, 8, (15, 70))
    hints = [truth, (), (*truth[:4], 0, 255), range(100)]
    solutions = [band.fleet.solve(frame, create_recent(hint, hint)) for hint in hints]
    assert {solution.occupancy.channels for solution in solutions} == {truth}
    assert solutions[0].iteration_count < solutions[1].iteration_count


def test_first_query_fits_the_channels_that_recur(band):
    recent = create_recent((1,), (2, 3, 5), (2, 3, 4))
    assert plan_first_query(band.shape, recent, Policy(64, False)).ordered_candidates == (2, 3)


@pytest.mark.parametrize("is_round_trip_costly", [False, True])
@pytest.mark.parametrize("schedule", list(Schedule))
def test_co_sited_emitters_equal_the_reference(large_band, schedule, is_round_trip_costly):
    fleet = Fleet(large_band.matrices, schedule=schedule, is_round_trip_costly=is_round_trip_costly)
    frames = np.array([large_band.create_co_sited_frame(seed) for seed in range(25)])
    solutions = fleet.solve_stream(frames)
    mask = np.array([~np.isin(range(300), solution.excluded) for solution in solutions])
    expected = [result.channels for result in large_band.reference.run(frames, mask)]
    assert [solution.occupancy.channels for solution in solutions] == expected
    assert len(set(expected)) > 3


def test_result_equals_the_reference_over_the_last_contributors(band):
    generator = np.random.default_rng(0)

    def list_responders(_):
        return generator.permutation(64)[: generator.integers(39, 65)].tolist()

    frames = [band.create_frame(seed, 6, (2, 25))[0] for seed in range(200)]
    results = [solve_with_responders(band, frame, list_responders) for frame in frames]
    assert sum(actual != expected for actual, expected in results) <= 1


@pytest.mark.parametrize("late_cycle", [(1,), (1, 0), (1, 0, 1)], ids=str)
def test_frame_verifies_if_awaited_receivers_miss_deadlines(large_band, late_cycle):
    """A sixth of the receivers miss the iterations that `late_cycle` flags.

    As in a coordinator, those that miss an iteration with pinned contributors are not asked again.
    """
    unpinned_count = count_unpinned_iterations(large_band.shape, [], Policy(300, False))
    for seed in range(25):
        frame = large_band.create_co_sited_frame(seed)

        def collect(query, number, frame=frame):
            indices = range(min(number - 1, unpinned_count), number)
            is_late = any(late_cycle[index % len(late_cycle)] for index in indices)
            timely = {r: y for r, y in encode_measurements(frame).items() if r % 6 or not is_late}
            return large_band.fleet.collect(query, timely)

        occupancy, iterations = run_iterations(large_band.shape, Policy(300, False), collect)
        mask = np.array([[iterations[-1].total.contributors >> r & 1 for r in range(300)]], bool)
        assert occupancy.channels == large_band.reference.run(frame[None], mask)[0].channels


@pytest.mark.parametrize("missed_iterations", [(2,), (1, 2), (1, 3), (2, 4)], ids=str)
def test_local_emitter_survives_iterations_that_its_receivers_miss(large_band, missed_iterations):
    for seed in range(15):
        frame, _ = large_band.create_frame(seed, 6, (0, 20))
        frame[:12] += 1e3 * large_band.matrices[:12, :, 1000]
        actual, expected = solve_with_responders(
            large_band, frame, lambda number: range(12 if number in missed_iterations else 0, 300)
        )
        assert actual == expected


@pytest.mark.parametrize(("group_size", "amplitude_step"), [(12, 3), (20, 2), (20, 1.5)])
def test_local_emitters_do_not_hide_each_other(large_band, group_size, amplitude_step):
    frames = [large_band.create_frame(seed, 4, (10, 20))[0] for seed in range(20)]
    amplitudes = 20 * amplitude_step ** np.arange(6)
    for frame in frames:
        frame[:group_size] += large_band.matrices[:group_size, :, 1000:1006] @ amplitudes
    assert solve_frames(large_band, frames)[1] == []


@pytest.mark.parametrize("max_term", [0, 2, 4, 32])
def test_terminates_whatever_the_sums_contain(band, max_term):
    generator = np.random.default_rng(max_term)

    def forge_sum(query, number):
        band.fleet.collect(query, {0: np.ones(32, "<f4").tobytes()})  # The query is valid.
        count, layout = int(generator.integers(39, 65)) if number < 5 else 39, query.layout
        codes = [255**2, 255**4, 65535, (2**24 - 1) ** 2]
        maxima = np.repeat(codes, [layout.coarse_count, *layout[:3]])
        moments = maxima * count * generator.uniform(0, max_term / 32, len(maxima))
        votes = generator.poisson(max_term, 256 * layout.scan_count)
        votes[:12] *= generator.integers(1, 200)
        levels = np.random.default_rng(number).bytes(2 * count * (1 + layout.level_count))
        return ScoreSum(
            (1 << count) - 1, moments.astype(np.uint64), votes.astype(np.uint32), levels
        )

    for index in range(40):
        policy = Policy(64, index % 2 == 0)
        occupancy, _ = run_iterations(band.shape, policy, forge_sum, max_iteration_count=1000)
        assert len(occupancy.channels) <= band.shape.max_support_size
        assert np.isfinite([*occupancy.scores, occupancy.residual_level_db]).all()
        limit_db = occupancy.detection_limit_db
        if limit_db is None:  # Only such terms fill a map, and exceed what a new channel can reach.
            assert max_term == 32 and occupancy.saturated
        else:
            assert abs(10 * limit_db) < LIMIT_BOUND
        assert 0 <= occupancy.estimate_change_probability(5) <= 1


@pytest.mark.parametrize(("active_count", "snr_db"), [(16, (8, 14)), (27, (5, 35)), (70, (5, 35))])
def test_scores_of_hard_frames_are_leave_one_out(band, active_count, snr_db):
    for seed in range(8):
        frame, truth = band.create_frame(seed, active_count, snr_db)
        occupancy = band.fleet.solve(frame).occupancy
        channels = occupancy.channels
        expected = [compute_scores(band.matrices, frame, set(channels) - {c})[c] for c in channels]
        sums = 64 + np.array(occupancy.scores) * np.sqrt(64 * band.shape.term_variance)
        np.testing.assert_allclose(sums, expected, atol=3)
        assert set(channels) <= set(truth)


def test_change_probability_is_calibrated(band):
    frames = np.array([band.create_frame(seed, 6, (2, 16))[0] for seed in range(300)])
    expected = band.reference.run(frames)
    partial = [band.fleet.solve(frame[:60]).occupancy for frame in frames]
    is_changed = np.array(
        [p.channels != e.channels for p, e in zip(partial, expected, strict=True)]
    )
    probabilities = np.array([occupancy.estimate_change_probability(4) for occupancy in partial])
    assert is_changed.mean() == pytest.approx(probabilities.mean(), rel=0.35)
    assert is_changed[probabilities < 0.02].mean() < 0.04
    assert partial[0].estimate_change_probability(0) == 0


def test_path_of_close_contests_is_verified_in_few_iterations():
    band = Band(100, 64, 1024)
    frames = [band.create_frame(seed, 30, (6, 8))[0] for seed in range(60)]
    solutions, mismatches = solve_frames(band, frames)
    assert mismatches == []
    assert np.mean([solution.iteration_count for solution in solutions]) < 8


def test_prediction_hints_later_frames_like_a_result(band):
    frame, truth = band.create_frame(0, 8, (15, 20))
    prediction = band.fleet.solve(frame).prediction
    query = plan_first_query(band.shape, [prediction] * 2, Policy(64, True))
    assert tuple(sorted(query.ordered_candidates)) == truth
    assert band.fleet.solve(frame, [prediction] * 2).iteration_count == 1


def test_weak_recent_channel_is_expected_under_strong_new_ones(large_band):
    """Its leave-one-out term looks idle until the new channels are fitted."""
    fleet = Fleet(large_band.matrices, is_round_trip_costly=True)
    generator, frames = np.random.default_rng(0), []
    for seed in range(45):
        frame, _ = large_band.create_frame(seed, 5, (20, 22))
        frames.append(frame + 0.35 * large_band.matrices[:, :, 7] * generator.normal(size=(300, 1)))
    solutions = fleet.solve_stream(np.array(frames))[20:]
    assert all(7 in solution.occupancy.channels for solution in solutions)
    assert np.mean([solution.iteration_count for solution in solutions]) < 2.1


def test_overfull_band_equals_the_reference_if_somp_solves_it(large_band, monkeypatch):
    monkeypatch.setattr(methods, "is_overfull", lambda *_: False)
    frames = [large_band.create_frame(seed, 40)[0] for seed in range(3)]
    assert solve_frames(large_band, frames)[1] == []


def test_channel_that_one_spur_creates_among_20_contributors_rests_on_one_receiver():
    band = Band(20, 64, 256)
    frames = np.array([band.create_frame(seed, 0)[0] for seed in range(200)])
    frames[:, 5] += 300 * band.matrices[5, :, 100]
    frames += 2 * band.matrices[:, :, 7]
    listings = {
        (channel, rests_on_one_receiver(count))
        for item in band.fleet.solve_stream(frames)
        for channel, count in zip(
            item.occupancy.channels, item.occupancy.supporter_counts, strict=True
        )
    }
    assert listings == {(7, False), (100, True)}


@pytest.mark.parametrize("ratio", [1 - 1e-6, 1 + 1e-6])
def test_score_within_a_millionth_of_the_threshold_equals_the_reference(band, ratio):
    target, frames = ratio * compute_threshold(band.shape, 64), []
    for seed in range(10):
        noise, _ = band.create_frame(seed, 0)

        def compute_excess(amplitude, noise=noise):
            frame = noise + amplitude * band.matrices[:, :, 7]
            return compute_scores(band.matrices, frame, ())[7] - target

        frames.append(noise + brentq(compute_excess, 0, 2) * band.matrices[:, :, 7])
    solutions, mismatches = solve_frames(band, frames)
    assert mismatches == []
    assert {item.occupancy.channels for item in solutions} == {(7,) if ratio > 1 else ()}
