import numpy as np
import pytest

from benchmarks.fusion import encode_measurements
from spectrum_watch.recovery.fusion import (
    REVISION_ITERATION_LIMIT,
    SATURATED_ITERATION_LIMIT,
    Fusion,
    Occupancy,
    choose_hint,
    start_fusion,
)
from spectrum_watch.recovery.query import Query
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.recovery.sums import ScoreSum
from spectrum_watch.recovery.votes import choose_width
from tests.recovery.support import Band, compute_scores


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
        occupancy = band.fleet.solve(frame * np.float32(scale), hint=(0, 1)).occupancy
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
        assert solution.iteration_count <= SATURATED_ITERATION_LIMIT + 1  # One more rescores.
        assert solution.byte_count < 6000


def test_hint_changes_only_the_iteration_count(band):
    frame, truth = band.create_frame(0, 8, (15, 70))
    hints = [truth, (), (*truth[:4], 0, 0, 255), range(100)]
    solutions = [band.fleet.solve(frame, hint) for hint in hints]
    assert {solution.occupancy.channels for solution in solutions} == {truth}
    assert solutions[0].iteration_count < solutions[1].iteration_count


def test_hint_holds_the_channels_that_persist():
    recent = [Occupancy(False, channels, (), (), 0) for channels in [(1,), (1, 2, 3), (2, 3, 4)]]
    assert choose_hint([]) == ()
    assert choose_hint(recent) == (2, 3)
    assert choose_hint([*recent, Occupancy(True, (2, 3), (), (), 0)]) == ()


def test_result_equals_the_reference_over_the_last_contributors(band):
    generator = np.random.default_rng(0)
    frames = np.array([band.create_frame(seed, 6, (2, 25))[0] for seed in range(200)])
    mask = np.zeros(frames.shape[:2], bool)
    actual = []
    for frame, frame_mask in zip(frames, mask, strict=True):
        measurements = encode_measurements(frame)
        outcome = start_fusion(band.shape, ())
        while isinstance(outcome, Fusion):
            receivers = generator.permutation(64)[: generator.integers(39, 65)].tolist()
            total, _ = band.fleet.collect(outcome.query, {r: measurements[r] for r in receivers})
            outcome = outcome.evaluate(total)
        frame_mask[receivers] = True
        actual.append(outcome.channels)
    expected = [result.channels for result in band.reference.run(frames, mask)]
    assert sum(map(tuple.__ne__, actual, expected)) <= 1


def test_emitter_that_only_late_contributors_hear_is_found(large_band):
    late_count, local_channel, checked_count = 12, 1000, 0
    for seed in range(20):
        frame, _ = large_band.create_frame(seed, 6, (0, 20))
        frame[:late_count] += 1e3 * large_band.matrices[:late_count, :, local_channel]
        measurements = encode_measurements(frame)
        punctual = dict(list(measurements.items())[late_count:])
        outcome = start_fusion(large_band.shape, ())
        while isinstance(outcome, Fusion) and outcome.width:
            outcome = outcome.evaluate(large_band.fleet.collect(outcome.query, punctual)[0])
        if isinstance(outcome, Fusion):  # They first answer an iteration that asks for no votes.
            while isinstance(outcome, Fusion):
                outcome = outcome.evaluate(large_band.fleet.collect(outcome.query, measurements)[0])
            assert local_channel in outcome.channels
            checked_count += 1
    assert checked_count >= 3


@pytest.mark.parametrize("missed_iterations", [(2,), (3,), (1, 3), (2, 4)], ids=str)
def test_local_emitter_survives_iterations_that_its_receivers_miss(large_band, missed_iterations):
    group_size, local_channel = 12, 1000
    for seed in range(15):
        frame, _ = large_band.create_frame(seed, 6, (0, 20))
        frame[:group_size] += 1e3 * large_band.matrices[:group_size, :, local_channel]
        measurements = list(encode_measurements(frame).items())
        outcome = start_fusion(large_band.shape, ())
        while isinstance(outcome, Fusion):
            first = group_size if outcome.iteration in missed_iterations else 0
            total, _ = large_band.fleet.collect(outcome.query, dict(measurements[first:]))
            outcome = outcome.evaluate(total)
        assert (local_channel in outcome.channels) == (first == 0)


@pytest.mark.parametrize(("group_size", "amplitude_step"), [(12, 3), (20, 2), (20, 1.5)])
def test_local_emitters_do_not_hide_each_other(large_band, group_size, amplitude_step):
    frames = [large_band.create_frame(seed, 4, (10, 20))[0] for seed in range(20)]
    amplitudes = 20 * amplitude_step ** np.arange(6)
    for frame in frames:
        frame[:group_size] += large_band.matrices[:group_size, :, 1000:1006] @ amplitudes
    assert solve_frames(large_band, frames)[1] == []


def test_evaluating_a_partial_sum_has_no_effect(band):
    frame, _ = band.create_frame(0, 8, (0, 30))
    measurements = encode_measurements(frame)
    outcome = start_fusion(band.shape, ())
    while isinstance(outcome, Fusion):
        outcome.evaluate(
            band.fleet.collect(outcome.query, dict(list(measurements.items())[:40]))[0]
        )
        outcome = outcome.evaluate(band.fleet.collect(outcome.query, measurements)[0])
    assert outcome == band.fleet.solve(frame).occupancy


@pytest.mark.parametrize("max_term", [0, 2, 4, 32])
def test_terminates_whatever_the_sums_contain(band, max_term):
    generator = np.random.default_rng(max_term)
    measurement = np.ones(32, "<f4").tobytes()
    for _ in range(40):
        outcome = start_fusion(band.shape, generator.choice(256, 5).tolist())
        while isinstance(outcome, Fusion):
            assert outcome.iteration <= REVISION_ITERATION_LIMIT + band.shape.max_support_size
            query = outcome.query
            band.fleet.pursuits[0].answer(query.encoded, 1, measurement)  # The query is valid.
            count, listed_count = int(generator.integers(39, 65)), len(query.channels)
            maxima = np.repeat(
                [65535, 255**2, 255**4, 65535**2],
                [1, listed_count, listed_count, query.precise_term_count],
            )
            moments = maxima * count * generator.uniform(0, max_term / 32, len(maxima))
            votes = generator.poisson(max_term, 256 if query.proposal_threshold else 0)
            votes[:12] *= generator.integers(1, 20)
            total = ScoreSum((1 << count) - 1, moments.astype(np.uint64), votes.astype(np.uint32))
            outcome = outcome.evaluate(total)
        assert len(outcome.channels) <= band.shape.max_support_size


def test_scores_are_leave_one_out_after_stepwise_iterations(band):
    iteration_counts = []
    for seed in range(30):
        frame, _ = band.create_frame(seed, 16, (8, 14))
        solution = band.fleet.solve(frame)
        channels = solution.occupancy.channels
        if not solution.occupancy.saturated:
            sums = [compute_scores(band.matrices, frame, set(channels) - {c})[c] for c in channels]
            expected = (np.array(sums) - 64) / np.sqrt(64 * band.shape.term_variance)
            np.testing.assert_allclose(solution.occupancy.scores, expected, atol=0.3)
            iteration_counts.append(solution.iteration_count)
    assert max(iteration_counts) > 6


@pytest.mark.parametrize("active_count", [27, 40, 55, 70])
def test_saturated_scores_are_leave_one_out_or_unfitted(band, active_count):
    for seed in range(8):
        frame, _ = band.create_frame(seed, active_count, (5, 35))
        occupancy = band.fleet.solve(frame).occupancy
        channels = occupancy.channels
        fitted = [compute_scores(band.matrices, frame, set(channels) - {c})[c] for c in channels]
        unfitted = compute_scores(band.matrices, frame, ())[list(channels)]
        sums = 64 + np.array(occupancy.scores) * np.sqrt(64 * band.shape.term_variance)
        assert any(np.allclose(sums, expected, atol=3) for expected in (fitted, unfitted))


def test_rescan_is_wider_than_the_second_scan():
    shape = Shape(64, 4096)
    for count in (200, 800, 4000):
        second, rescan = (choose_width(shape, count, is_rescan=flag) for flag in (False, True))
        assert second.share < rescan.share


def test_rescoring_keeps_the_channels_and_the_status(band):
    frame, truth = band.create_frame(0, 5, (10, 25))
    expected = band.fleet.solve(frame).occupancy
    query = Query(truth, base_count=5, fitted_count=5)
    total, _ = band.fleet.collect(query, encode_measurements(frame))
    for is_saturated in (False, True):
        result = Occupancy(is_saturated, truth, (), (), 0)
        actual = Fusion(band.shape, query, 41, None, result=result).evaluate(total)
        assert (actual.saturated, actual.channels) == (is_saturated, truth)
        assert actual.scores == pytest.approx(expected.scores, abs=0.01)
