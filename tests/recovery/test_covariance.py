"""The covariance method, from a receiver's kernel to the maps of a stream of frames."""

from dataclasses import replace
from random import Random

import numpy as np
import pytest

from benchmarks.fusion import Fleet, encode_measurements
from benchmarks.worlds import World, create_matrix
from spectrum_watch.errors import ProtocolError
from spectrum_watch.recovery.covariance.blocks import (
    WEIGHTS_PER_TERM,
    Blocks,
    pad_blocks,
    score_blocks,
)
from spectrum_watch.recovery.covariance.fusion import (
    CovarianceIteration,
    build_covariance_map,
    create_query,
    plan_scan,
)
from spectrum_watch.recovery.covariance.profile import ProfileLearner
from spectrum_watch.recovery.covariance.query import (
    MAX_QUERIED_COUNT,
    CovarianceQuery,
    decode_any_query,
    encode_channels,
)
from spectrum_watch.recovery.covariance.reference import compute_terms
from spectrum_watch.recovery.occupancy import Occupancy
from spectrum_watch.recovery.pursuit import LocalPursuit
from spectrum_watch.recovery.query import LEVEL_OFFSET_DB, MAX_WEIGHT, MIN_WEIGHT
from spectrum_watch.recovery.reference import Reference
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.simulation.matching import ListedFrame, MapMatcher
from spectrum_watch.simulation.sources import Signals
from tests.protocol.fuzzing import mutate_bytes
from tests.recovery.support import create_matrices
from tests.recovery.test_fuzzed_queries import SHAPES, check_answer, generate_values
from tests.simulator.workloads import get_workload

RECEIVER_COUNT, PROJECTION_COUNT, CHANNEL_COUNT = 300, 32, 512
SHAPE = Shape(PROJECTION_COUNT, CHANNEL_COUNT)
CARRIERS = np.arange(5, 485, 8)
BLOCK_CHANNELS = np.flatnonzero(np.arange(480) % 48 // 16 == 1)
WARM_FRAME_COUNT = 120


@pytest.fixture(scope="module")
def matrices():
    matrices = create_matrices(RECEIVER_COUNT, PROJECTION_COUNT, CHANNEL_COUNT)
    return matrices / np.linalg.norm(matrices, axis=1, keepdims=True)


def generate_frames(matrices, channels, count, seed=0, correlation=0.0, shadowing_db=12):
    """Return frames in which `channels` have 20 dB, with shadowing that depends on the channel."""
    gains_db = np.random.default_rng(0).normal(20, shadowing_db, (len(matrices), CHANNEL_COUNT))
    generator = np.random.default_rng([1, seed])
    fading = generator.standard_normal((count, len(matrices), len(channels)))
    fading = correlation**0.5 * fading[0] + (1 - correlation) ** 0.5 * fading
    amplitudes = fading * 10 ** (gains_db[:, channels] / 20)
    frames = np.einsum("lmk,flk->flm", matrices[:, :, channels], amplitudes, optimize=True)
    return (frames + generator.standard_normal(frames.shape)).astype(np.float32)


def measure_scores(fleet, frames, profile):
    """Train `fleet` on `frames`, and return the last one's scores of the channels of `profile`."""
    for index, frame in enumerate(frames):
        query = plan_scan(SHAPE, CovarianceQuery(encode_channels(profile), index), RECEIVER_COUNT)
        total = fleet.collect(query, encode_measurements(frame))
    return CovarianceIteration(SHAPE, query, total).scores


@pytest.fixture(scope="module")
def stream(matrices):
    """Return a dense band's frames, then those of six carriers, their channels and solutions."""
    frames = generate_frames(matrices, CARRIERS, WARM_FRAME_COUNT)
    frames = np.concatenate([frames, generate_frames(matrices, CARRIERS[:6], 10, seed=1)])
    truths = [CARRIERS.tolist()] * WARM_FRAME_COUNT + [CARRIERS[:6].tolist()] * 10
    return frames, truths, Fleet(matrices).solve_stream(frames)


def test_lasting_dense_band_is_listed_in_one_iteration(stream):
    for solution in stream[2][WARM_FRAME_COUNT - 20 : WARM_FRAME_COUNT]:
        result = solution.occupancy
        assert result.channels == tuple(CARRIERS)
        assert result.is_covariance and result.saturated and not result.is_unresolved
        assert solution.iteration_count == 1


def test_no_frame_of_a_cold_start_lists_an_idle_channel(stream):
    for truth, solution in zip(*stream[1:], strict=True):
        assert set(solution.occupancy.channels) <= set(truth)


def test_first_sparse_frame_after_a_dense_band_gets_the_map_of_somp(matrices, stream):
    frames, _, solutions = stream
    expected = Reference(matrices, 2).run(frames[WARM_FRAME_COUNT:])
    for solution, result in zip(solutions[WARM_FRAME_COUNT:], expected, strict=True):
        assert not solution.occupancy.is_covariance
        assert solution.occupancy.channels == result.channels


@pytest.mark.parametrize("has_truth", [True, False])
def test_matcher_refuses_an_idle_channel_and_a_missing_one(matrices, stream, has_truth):
    frames, truths, solutions = stream
    signals = Signals(matrices, frames.__getitem__)
    matcher = MapMatcher(signals, lambda index: truths[index] if has_truth else None)
    maps = [
        ListedFrame(index, item.channels, "covariance", item.residual_level_db, item.scores)
        for index in (WARM_FRAME_COUNT - 1, 15)
        for item in [solutions[index].occupancy]
    ]
    channels, scores = maps[0].channels, maps[0].scores
    maps.append(maps[0]._replace(channels=(0, *channels), scores=(9.0, *scores)))
    maps.append(maps[0]._replace(channels=channels[1:], scores=scores[1:]))
    mask = np.ones((len(maps), RECEIVER_COUNT), np.bool_)
    assert matcher.flag_matches(maps, mask, checks_repetition=True) == [True, True, False, False]


def test_matcher_refuses_a_map_whose_sums_do_not_fit_its_contributors(matrices, stream):
    frames, truths, solutions = stream
    matcher = MapMatcher(Signals(matrices, frames.__getitem__), truths.__getitem__)
    index, item = WARM_FRAME_COUNT - 1, solutions[WARM_FRAME_COUNT - 1].occupancy
    correct = ListedFrame(index, item.channels, "covariance", item.residual_level_db, item.scores)
    level_sum = item.residual_level_db + LEVEL_OFFSET_DB
    maps = [
        correct,
        *(
            correct._replace(residual_level_db=level_sum * x - LEVEL_OFFSET_DB)
            for x in (0.95, 1.05)
        ),
        *(correct._replace(scores=np.multiply(item.scores, x)) for x in (0.7, 1.5)),
    ]
    mask = np.ones((len(maps), RECEIVER_COUNT), np.bool_)
    assert matcher.flag_matches(maps, mask, checks_repetition=True) == [True] + 4 * [False]
    handovers = [item._replace(iteration_count=3) for item in maps]  # Their scores can be higher.
    handovers.append(handovers[0]._replace(scores=np.multiply(item.scores, 2.5)))
    mask = np.ones((len(handovers), RECEIVER_COUNT), np.bool_)
    flags = matcher.flag_matches(handovers, mask, checks_repetition=True)
    assert flags == [True, False, False, False, True, False]


def test_matcher_refuses_a_covariance_map_of_a_sparse_band(matrices, stream):
    frames, truths, _ = stream
    matcher = MapMatcher(Signals(matrices, frames.__getitem__), truths.__getitem__)
    maps = [
        ListedFrame(len(frames) - 1, truths[-1], name, 0.0, ()) for name in ("somp", "covariance")
    ]
    mask = np.ones((2, RECEIVER_COUNT), np.bool_)
    assert matcher.flag_matches(maps, mask, checks_repetition=True) == [True, False]


@pytest.mark.parametrize("frame_count", [6, 40, WARM_FRAME_COUNT])
@pytest.mark.parametrize("correlation", [0, 0.9, 1])
def test_idle_channels_of_the_profile_have_the_null_law(matrices, correlation, frame_count):
    profile = np.union1d(CARRIERS, np.arange(0, CHANNEL_COUNT, 2))
    frames = generate_frames(matrices, CARRIERS, frame_count, correlation=correlation)
    scores = measure_scores(Fleet(matrices), frames, profile)[~np.isin(profile, CARRIERS)]
    assert abs(scores.mean()) < 0.25
    assert scores.std() < 1.15


@pytest.mark.parametrize("correlation", [0, 1])
@pytest.mark.parametrize("later_count", [1, 40])
def test_stopped_carriers_have_the_null_law_despite_stale_models(
    matrices, correlation, later_count
):
    frames = generate_frames(matrices, CARRIERS, WARM_FRAME_COUNT, correlation=correlation)
    later = generate_frames(matrices, CARRIERS[::2], later_count, 1, correlation)
    scores = measure_scores(Fleet(matrices), np.concatenate([frames, later]), CARRIERS)[1::2]
    assert scores.mean() < 0.6
    assert scores.max() < 4


@pytest.mark.parametrize("is_confirmed", [False, True])
@pytest.mark.parametrize("frame_count", [0, 10, 40, WARM_FRAME_COUNT])
def test_local_steps_keep_the_null_law_of_modelled_channels(matrices, frame_count, is_confirmed):
    """In a backlog, a frame is measured with the models of a band that has changed since."""
    fleet, generator, scores = Fleet(matrices), np.random.default_rng(frame_count), []
    if frame_count:
        measure_scores(fleet, generate_frames(matrices, CARRIERS, frame_count), CARRIERS)
    for seed in range(12):
        occupied = np.sort(generator.choice(CARRIERS + 1, generator.integers(20, 60), False))
        channels, confirmed = np.union1d(CARRIERS, occupied), occupied[: 30 * is_confirmed]
        query = create_query(CovarianceQuery(b"", 0), channels, confirmed)
        (frame,) = generate_frames(matrices, occupied, 1, seed + 1)
        iteration = CovarianceIteration(
            SHAPE, query, fleet.collect(query, encode_measurements(frame))
        )
        scores.append(iteration.scores[np.isin(channels, CARRIERS)])
    assert np.mean(scores) < 0.15
    assert np.max(scores) < 4.5


@pytest.mark.parametrize("step", [2, 1000])
def test_modelled_channels_outside_the_profile_are_listed(matrices, step):
    """In a backlog, a frame's profile can be older than the one that the models were fitted to."""
    fleet, frames = Fleet(matrices), generate_frames(matrices, CARRIERS, WARM_FRAME_COUNT + 1)
    measure_scores(fleet, frames[:-1], CARRIERS)
    fleet.profile, fleet.frame_index = encode_channels(CARRIERS[::step]), WARM_FRAME_COUNT
    assert fleet.solve(frames[-1]).occupancy.channels == tuple(CARRIERS)


def test_new_emitter_is_listed_in_its_first_frame_at_the_stated_limit(matrices):
    fleet, frames = Fleet(matrices), generate_frames(matrices, CARRIERS, WARM_FRAME_COUNT + 40)
    limit_db = fleet.solve_stream(frames[:WARM_FRAME_COUNT])[-1].occupancy.detection_limit_db
    fleet.profile, generator, counts = encode_channels(CARRIERS), np.random.default_rng(2), {}
    for offset_db in (0.5, -3):
        counts[offset_db] = 0
        for index, frame in enumerate(frames[WARM_FRAME_COUNT:]):
            amplitudes = generator.normal(0, 10 ** ((limit_db + offset_db) / 20), (len(frame), 1))
            result = fleet.solve(frame + amplitudes * matrices[:, :, 8 * index]).occupancy
            counts[offset_db] += 8 * index in result.channels
    assert counts[0.5] >= 36
    assert counts[-3] < 20


def get_block_reception(receiver_count):
    return np.random.default_rng(0).random((receiver_count, CHANNEL_COUNT // 16)) < 0.1


def generate_block_frames(matrices, channels, count, seed=0, correlation=0.0):
    """Return frames in which each block of 16 channels reaches about a tenth of the receivers."""
    is_near = get_block_reception(len(matrices))
    generator = np.random.default_rng([2, seed])
    fading = generator.standard_normal((count, len(matrices), len(channels)))
    fading = correlation**0.5 * fading[0] + (1 - correlation) ** 0.5 * fading
    amplitudes = 5 * fading * is_near[:, channels // 16]
    frames = np.einsum("lmk,flk->flm", matrices[:, :, channels], amplitudes, optimize=True)
    return (frames + generator.standard_normal(frames.shape)).astype(np.float32)


def measure_blocks(fleet, frames, start=0):
    """Return an iteration per frame, with the profile of all BLOCK_CHANNELS."""
    profile, iterations = encode_channels(pad_blocks(BLOCK_CHANNELS, CHANNEL_COUNT)), []
    for index, frame in enumerate(frames, start):
        query = plan_scan(fleet.shape, CovarianceQuery(profile, index), RECEIVER_COUNT)
        total = fleet.collect(query, encode_measurements(frame))
        iterations.append(CovarianceIteration(fleet.shape, query, total))
    return iterations


@pytest.mark.parametrize("has_hopper", [False, True])
def test_second_sums_list_weak_blocks(matrices, has_hopper):
    fleet, frames = Fleet(matrices), generate_block_frames(matrices, BLOCK_CHANNELS, 100)
    last = measure_blocks(fleet, frames)[-1]
    fleet.profile, fleet.frame_index = last.query.encoded_channels, len(frames)
    solution = fleet.solve(frames[-1] + 1.5 * has_hopper * matrices[:, :, 500])
    channels = solution.occupancy.channels
    assert (solution.iteration_count, 500 in channels) == (1 + has_hopper, has_hopper)
    assert set(channels) <= {500, *BLOCK_CHANNELS}
    assert len(channels) > np.sum(last.scores >= last.threshold_sigma) + 0.2 * len(BLOCK_CHANNELS)


@pytest.mark.parametrize("correlation", [0, 0.9])
@pytest.mark.parametrize("later_count", [1, 60])
def test_stopped_channels_of_a_block_have_the_null_law(matrices, correlation, later_count):
    fleet, stopped = Fleet(matrices), BLOCK_CHANNELS[::3]
    remaining = np.setdiff1d(BLOCK_CHANNELS, stopped)
    measure_blocks(fleet, generate_block_frames(matrices, BLOCK_CHANNELS, 60, 0, correlation))
    frames = generate_block_frames(matrices, remaining, later_count, 1, correlation)
    last = measure_blocks(fleet, frames, 60)[-1]
    votes, (indices, count_indices) = last.total.votes[last.query.channels], last.blocks
    counts = votes[count_indices] / MIN_WEIGHT
    sums = (votes[indices] - MIN_WEIGHT * counts) / WEIGHTS_PER_TERM
    scores = (sums - counts) / np.sqrt(counts * SHAPE.term_variance)
    scores = scores[np.isin(last.query.channels[indices], stopped)]
    assert counts.min() >= 10
    assert scores.mean() < 0.4
    assert scores.max() < 4
    assert not set(build_covariance_map(last, last).channels) & set(stopped)


def test_four_radios_with_one_spur_list_no_channel_of_a_block():
    shape = RECEIVER_COUNT, 64, CHANNEL_COUNT
    matrices = np.random.default_rng(0).standard_normal(shape, np.float32) / 8
    spurs = BLOCK_CHANNELS[7::16]
    frames = generate_block_frames(matrices, np.setdiff1d(BLOCK_CHANNELS, spurs), 70)
    for channel in spurs:
        ids = np.flatnonzero(get_block_reception(len(matrices))[:, channel // 16])[:4]
        frames[:, ids] += 100 * matrices[ids, :, channel]
    for last in measure_blocks(Fleet(matrices), frames)[50:]:
        assert not set(build_covariance_map(last, last).channels) & set(spurs)


@pytest.mark.parametrize("count", [0, 1, 20, 300])
def test_one_receiver_cannot_list_a_channel_of_a_block(count):
    """The others' terms are three standard deviations above their mean."""
    others = count + 3 * (count * SHAPE.term_variance) ** 0.5
    vote = MIN_WEIGHT * count + WEIGHTS_PER_TERM * others + MAX_WEIGHT
    votes = np.array([MIN_WEIGHT * count, vote], np.uint32)
    scores, _ = score_blocks(SHAPE, Blocks(np.array([1]), np.array([0])), votes, RECEIVER_COUNT)
    assert scores.tolist() == [0]


def test_few_weak_channels_outside_the_profile_are_no_dense_band():
    workload = get_workload("co-sited")
    fleet = Fleet(workload.matrices)
    fleet.profile = encode_channels(np.array([25, 26, 27]))
    assert not any(fleet.solve(frame).occupancy.is_covariance for frame in workload.measurements)


def test_band_of_channels_under_the_limit_is_unresolved(matrices):
    frames = generate_frames(matrices, np.arange(100, 300), 60, shadowing_db=0)
    result = Fleet(matrices).solve_stream(frames)[-1].occupancy
    assert result.is_covariance and result.is_unresolved


@pytest.mark.parametrize("family", ["count-sketch", "sub-band"])
def test_coherent_matrices_never_get_a_covariance_map(family):
    world = World(0, matrix_family=family, projection_count=32, channel_count=CHANNEL_COUNT)
    matrices = np.array([create_matrix(world, receiver) for receiver in range(100)])
    fleet = Fleet(matrices)
    fleet.profile = encode_channels(CARRIERS)  # As if the matrices had just been replaced.
    result = fleet.solve(generate_frames(matrices, CARRIERS, 1)[0]).occupancy
    assert not (result.is_covariance or result.allows_covariance)


@pytest.mark.parametrize("range_db", [20, 100])
def test_untrained_kernel_equals_the_reference(matrices, range_db):
    pursuit, generator = LocalPursuit(matrices[0]), np.random.default_rng(range_db)
    amplitudes = generator.normal(size=(50, 8)) * 10 ** np.linspace(0, range_db / 20, 8)
    frames = amplitudes @ matrices[0][:, CARRIERS[:8]].T + generator.normal(size=(50, 32))
    frames, query = frames.astype("<f4"), CovarianceQuery(encode_channels(CARRIERS), 0).encoded
    codes = [list(pursuit.answer_query(query, row.tobytes())[: len(CARRIERS)]) for row in frames]
    terms = compute_terms(pursuit.matrix.columns, CARRIERS, 0.0 * CARRIERS, frames.astype(float))
    assert np.abs(codes - 255 * np.sqrt(terms[:, CARRIERS] / PROJECTION_COUNT)).max() < 1


@pytest.mark.parametrize("scale", [-1, 2.0**-60, 2.0**60])
def test_terms_ignore_the_sign_and_scale_of_measurements(matrices, scale):
    pursuits = LocalPursuit(matrices[0]), LocalPursuit(matrices[0])
    for index, (values,) in enumerate(generate_frames(matrices[:1], CARRIERS, WARM_FRAME_COUNT)):
        query = plan_scan(SHAPE, CovarianceQuery(encode_channels(CARRIERS), index), 1).encoded
        first = pursuits[0].answer_query(query, values.tobytes())
        second = pursuits[1].answer_query(query, (values * np.float32(scale)).tobytes())
        assert first[: len(CARRIERS)] == second[: len(CARRIERS)]


def test_recovery_starts_from_the_live_model_and_leaves_it_unchanged(matrices):
    pursuit, profile = LocalPursuit(matrices[0]), encode_channels(CARRIERS)

    def answer_frames(channels, count, model_index):
        for index, (values,) in enumerate(generate_frames(matrices[:1], channels, count)):
            query = plan_scan(SHAPE, CovarianceQuery(profile, 5000 + index, model_index), 1)
            pursuit.answer_query(query.encoded, values.tobytes())

    def measure_frame(model_index):
        values = generate_frames(matrices[:1], CARRIERS, 1, seed=9).tobytes()
        return pursuit.answer_query(CovarianceQuery(profile, 0, model_index).encoded, values)

    answer_frames(CARRIERS, WARM_FRAME_COUNT, 0)
    expected = measure_frame(0)
    assert measure_frame(1) != expected
    answer_frames(CARRIERS, 1, 1)
    assert measure_frame(1) == expected
    answer_frames(CARRIERS[:20], WARM_FRAME_COUNT, 1)
    assert measure_frame(0) == expected != measure_frame(1)


def test_only_the_newest_result_ends_a_dense_episode():
    sparse = Occupancy(False, (3,), (9.0,), (9,), 0.0, crowding_evidence=-20.0)
    dense = replace(sparse, saturated=True, crowding_evidence=11.0, allows_covariance=True)
    dense = replace(dense, is_covariance=True)
    learner, profiles = ProfileLearner(), []
    for frame, result in (10, sparse), (8, dense), (9, sparse), (11, sparse):
        learner.add_result(frame, result)
        profiles.append(learner.get_profile())
    assert profiles == [None, b"\4", b"\4", None]


def test_only_lasting_saturation_starts_a_dense_episode():
    result = Occupancy(True, (3,), (9.0,), (9,), 0.0, 11.0, allows_covariance=True)
    learner, profiles = ProfileLearner(), []
    for frame in range(4):
        learner.add_result(frame, result)
        profiles.append(learner.get_profile())
    assert profiles == [None, None, None, b"\4"]


@pytest.mark.parametrize("channels", [[], [0], [254, 255, 510, 766], [32_767]])
def test_query_survives_its_encoding(channels):
    query = CovarianceQuery(encode_channels(np.array(channels, np.int64)), 7, 1, 900, 3, (0,))
    assert decode_any_query(query.encoded) == query
    assert query.channels.tolist() == channels


def test_query_with_too_many_channels_is_refused():
    query = CovarianceQuery(encode_channels(np.arange(MAX_QUERIED_COUNT + 1)), 0).encoded
    with pytest.raises(ProtocolError):
        decode_any_query(query)
    with pytest.raises(ProtocolError):
        LocalPursuit(create_matrices(1, 8, 2048)[0]).answer_query(query, np.ones(8, "f").tobytes())


@pytest.mark.parametrize("shape", SHAPES, ids=str)
def test_kernel_answers_or_refuses_and_its_models_stay_finite(shape):
    random, matrix = Random(0), np.random.default_rng(0).standard_normal(shape, np.float32)
    matrix[:, -1] = matrix[:, 0]
    pursuit, results = LocalPursuit(matrix), set()
    for frame in range(400):
        count = min(random.choice([0, 1, 40, MAX_QUERIED_COUNT]), shape[1])
        channels = np.array(sorted(random.sample(range(shape[1]), count)), np.int64)
        options = random.randrange(2), random.choice([0, 1, 800, 65_535]), random.randrange(15)
        confirmed = tuple(range(min(count, random.choice([0, 300]))))
        query = CovarianceQuery(encode_channels(channels), frame, *options, confirmed).encoded
        query = mutate_bytes(random, query) if random.random() < 0.2 else query
        results.add(check_answer(random, pursuit, query, generate_values(random, matrix)))
    assert results == {"answered", "refused"}
    assert np.isfinite(pursuit.precision).all()
