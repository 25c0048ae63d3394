from dataclasses import replace

import numpy as np
import pytest

from spectrum_watch.errors import ProtocolError
from spectrum_watch.recovery.pursuit import LocalPursuit, is_valid_measurement
from spectrum_watch.recovery.query import Query, decode_queries, encode_queries
from spectrum_watch.recovery.scores import Scores
from spectrum_watch.recovery.sums import sum_answers
from tests.recovery.support import compute_terms, create_matrices

QUERY = Query(
    channels=(3, 50, 7, 20, 21, 22, 90, 99),
    base_count=3,
    draft_count=3,
    fitted_count=4,
    pushes=((0, 0), (1, 1), (1, 2), (0, 1), (1, 2)),
    proposal_threshold=4 * 256,
    rice_bits=4,
)
STATES = [(), (20,), (20, 21), (20, 22), (21,), (21, 22)]


def get_total(pursuit, query, measurement):
    queries = encode_queries([query])
    answer = pursuit.answer(queries, 1, measurement.astype("<f4").tobytes())
    return sum_answers(pursuit.shape, queries, [(0, 1, answer)])[0][0]


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        ([1, -2], True),
        ([0, 1e-45], True),
        ([3e38, -3e38], True),
        ([0, -0.0], False),
        ([1, np.nan], False),
        ([-np.inf, 1], False),
    ],
)
def test_measurement_validity(values, expected):
    assert is_valid_measurement(np.array(values, "<f4").tobytes()) is expected


@pytest.mark.parametrize("sizes", [(32, 256), (13, 1001), (256, 32768)])
@pytest.mark.parametrize("scale", [1e-30, 1e30])
def test_terms_equal_least_squares(sizes, scale):
    matrix = create_matrices(1, *sizes)[0]
    measurement = (np.random.default_rng(1).standard_normal(sizes[0]) * scale).astype(np.float32)
    pursuit = LocalPursuit(matrix)
    total = get_total(pursuit, QUERY, measurement)
    scores = Scores(pursuit.shape, QUERY, total)

    for channel in QUERY.channels:
        expected = compute_terms(matrix, measurement, scores.fitted - {channel})[channel]
        assert np.sqrt(scores.terms[channel] / sizes[0]) == pytest.approx(
            np.sqrt(expected / sizes[0]), abs=0.51 / 255
        )
    expected = [
        compute_terms(matrix, measurement, (3, 50, 7, *state))[channel]
        for state in STATES
        for channel in (20, 21, 22)
        if channel not in state
    ]
    codes = np.sqrt(total.moments[-QUERY.precise_term_count :])
    np.testing.assert_allclose(codes, np.sqrt(np.array(expected) / sizes[0]) * 65535, atol=0.6)
    level_db = scores.build_occupancy((), is_crowded=False, crowding_evidence=0).residual_level_db
    columns = matrix[:, QUERY.channels[:4]].astype(np.float64)
    energy = np.linalg.lstsq(columns, measurement.astype(np.float64))[1][0]
    assert level_db == pytest.approx(10 * np.log10(energy / (sizes[0] - 4)), abs=0.02)


@pytest.mark.parametrize("sizes", [(64, 4096), (13, 1001), (256, 32768)])
@pytest.mark.parametrize("rice_bits", [0, 5, 14])
def test_proposals_are_the_large_terms(sizes, rice_bits):
    matrix = create_matrices(1, *sizes)[0]
    measurement = np.random.default_rng(2).standard_normal(sizes[0])
    query = Query(proposal_threshold=5 * 256, rice_bits=rice_bits)
    votes = get_total(LocalPursuit(matrix, step_count=1), query, measurement).votes
    terms = compute_terms(matrix, measurement, ())
    assert votes[terms > 8].all()
    assert not votes[terms < 3].any()
    assert np.abs(votes[votes > 0] - 2 * terms[votes > 0] / 5).mean() < 0.6


def test_local_steps_uncover_a_masked_channel():
    matrix = create_matrices(1, 64, 4096)[0]
    measurement = 1000 * matrix[:, 10] + 30 * matrix[:, 20] + matrix[:, 30]
    query = Query((5,), 1, 0, 1, proposal_threshold=18 * 256, rice_bits=10)
    one, three = (get_total(LocalPursuit(matrix, n), query, measurement).votes for n in (1, 3))
    assert one[10] and not one[20]
    assert three[10] and three[20]


def test_answers_follow_the_selection(band):
    pursuit = band.fleet.pursuits[0]
    first, second = (band.create_frame(seed, 3)[0][0].tobytes() for seed in (0, 1))
    queries = [QUERY, Query(), replace(QUERY, proposal_threshold=0)]
    assert decode_queries(encode_queries(queries)) == queries
    assert pursuit.answer(encode_queries(queries), 0b101, first + second) == (
        pursuit.answer(QUERY.encoded, 1, first) + pursuit.answer(queries[2].encoded, 1, second)
    )


def test_answer_does_not_depend_on_the_measurement_sign(band):
    """Terms are squares, so an answer cannot be a copy of the measurement."""
    pursuit, measurement = band.fleet.pursuits[0], band.create_frame(0, 3)[0][0]
    query = replace(QUERY, proposal_threshold=0).encoded
    answers = [pursuit.answer(query, 1, (sign * measurement).tobytes()) for sign in (1, -1)]
    assert answers[0] == answers[1]


@pytest.mark.parametrize(
    ("queries", "selection", "measurement_count"),
    [
        (QUERY.encoded[:-1], 1, 1),
        (QUERY.encoded[:-2], 1, 1),
        (QUERY.encoded, 0b11, 2),
        (QUERY.encoded, 1, 0),
        (QUERY.encoded, 1, 2),
        (QUERY.encoded, -1, 1),
        (QUERY.encoded, 1 << 64, 1),
        (Query().encoded * 61, 1, 1),
        (Query((256,)).encoded, 1, 1),
        (Query(tuple(range(32)), 32, 0, 32).encoded, 1, 1),
        (replace(QUERY, base_count=9).encoded, 1, 1),
        (replace(QUERY, fitted_count=7).encoded, 1, 1),
        (replace(QUERY, rice_bits=15).encoded, 1, 1),
        (replace(QUERY, pushes=((1, 0),)).encoded, 1, 1),
        (replace(QUERY, pushes=((0, 3),)).encoded, 1, 1),
        (replace(QUERY, pushes=((0, 1), (1, 1))).encoded, 1, 1),
    ],
    ids=lambda value: None if isinstance(value, int) else f"{len(value)}B",
)
def test_malformed_request_is_refused(band, queries, selection, measurement_count):
    measurements = np.ones(32 * measurement_count, "<f4").tobytes()
    with pytest.raises(ProtocolError):
        band.fleet.pursuits[0].answer(queries, selection, measurements)


def test_corrupted_query_is_refused_or_answered_in_format(band):
    generator = np.random.default_rng(3)
    pursuit, measurement = band.fleet.pursuits[0], band.create_frame(0, 3)[0][0].tobytes()
    answered_count = 0
    for _ in range(5000):
        data = np.frombuffer(QUERY.encoded, np.uint8).copy()
        data[generator.integers(len(data), size=2)] = generator.choice([0, 1, 2, 3, 7, 255], 2)
        try:
            answer = pursuit.answer(data.tobytes(), 1, measurement)
        except ProtocolError:
            continue
        answered_count += 1
        assert sum_answers(pursuit.shape, data.tobytes(), [(0, 1, answer)])[1] == []
    assert 500 < answered_count < 4500
