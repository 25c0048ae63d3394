from dataclasses import replace

import numpy as np
import pytest

from benchmarks.worlds import World, create_matrix
from spectrum_watch.errors import ProtocolError
from spectrum_watch.recovery.iteration import Iteration
from spectrum_watch.recovery.pursuit import LocalPursuit, is_valid_measurement
from spectrum_watch.recovery.query import (
    MAX_SCAN_COUNT,
    REPORT_MEMBERS,
    REPORT_NON_MEMBERS,
    REPORT_SCAN,
    REPORT_UNORDERED,
    Query,
    State,
    decode_query,
)
from spectrum_watch.recovery.sums import sum_payloads
from tests.recovery.support import compute_terms, create_matrices

ALL_TERMS = REPORT_MEMBERS | REPORT_NON_MEMBERS | REPORT_UNORDERED
MEMBERS = [0b001111, 0b111111, 0b101111, 0b000111, 0b110010, 0, 0b100000]
QUERY = Query((3, 50, 7, 20, 21, 22), (90, 99), tuple(State(m, ALL_TERMS) for m in MEMBERS))
SCAN = State(0, REPORT_SCAN)


def get_total(pursuit, query, measurement):
    answer = pursuit.answer_query(query.encoded, measurement.astype("<f4").tobytes())
    return sum_payloads(pursuit.shape, query.encoded, {0: answer})[0]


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
    table = Iteration(QUERY, total).decode_evidence(pursuit.shape).table

    def check_term(term, channel, fitted, max_code):
        expected = compute_terms(matrix, measurement, fitted)[channel]
        assert abs(np.sqrt(term) - np.sqrt(expected)) < 0.6 * np.sqrt(sizes[0]) / max_code

    for index, channel in enumerate(QUERY.ordered_candidates):
        check_term(table.prefix_terms[index], channel, QUERY.ordered_candidates[:index], 255)
    for members, terms in zip(table.members, table.terms, strict=True):
        state = set(table.channels[members])
        for channel, term in zip(table.channels, terms, strict=True):
            is_precise = channel in set(QUERY.ordered_candidates) - state
            check_term(term, channel, state - {channel}, 65535 if is_precise else 255)
    columns = matrix[:, QUERY.ordered_candidates[:4]].astype(np.float64)
    energy = np.linalg.lstsq(columns, measurement.astype(np.float64))[1][0]
    assert table.levels_db[0] == pytest.approx(10 * np.log10(energy / (sizes[0] - 4)), abs=1 / 32)


@pytest.mark.parametrize("sizes", [(64, 4096), (13, 1001), (256, 32768)])
@pytest.mark.parametrize("rice_bits", [0, 5, 14])
def test_proposals_are_the_large_terms(sizes, rice_bits):
    matrix = create_matrices(1, *sizes)[0]
    measurement = np.random.default_rng(2).standard_normal(sizes[0])
    query = Query((), (), (SCAN,), 5 * 256, rice_bits)
    votes = get_total(LocalPursuit(matrix, step_count=1), query, measurement).votes
    terms = compute_terms(matrix, measurement, ())
    assert votes[terms > 8].all()
    assert not votes[terms < 3].any()
    assert np.abs(votes[votes > 0] - 2 * terms[votes > 0] / 5).mean() < 0.6


@pytest.mark.parametrize("family", ["count-sketch", "sparse", "heavy-tailed"])
def test_proposals_are_the_large_terms_of_sparse_matrices(family):
    matrix = create_matrix(World(0, matrix_family=family), 0)
    measurement = np.random.default_rng(2).standard_normal(64) + 0.5
    query = Query((), (), (SCAN,), 2 * 256, 2)
    votes = get_total(LocalPursuit(matrix, step_count=1), query, measurement).votes
    terms = compute_terms(matrix, measurement, ())
    assert votes[terms > 4.5].all()
    assert not votes[terms < 0.5].any()


def test_local_steps_uncover_a_masked_channel():
    matrix = create_matrices(1, 64, 4096)[0]
    measurement = 1000 * matrix[:, 10] + 30 * matrix[:, 20] + matrix[:, 30]
    query = Query((5,), (), (State(1, REPORT_SCAN),), 18 * 256, 10)
    one, three = (get_total(LocalPursuit(matrix, n), query, measurement).votes for n in (1, 3))
    assert one[10] and not one[20]
    assert three[10] and three[20]


def test_wide_scan_does_not_clip_a_local_emitter():
    matrix = create_matrices(1, 64, 4096)[0]
    votes = get_total(LocalPursuit(matrix, 1), Query((), (), (SCAN,), 256, 1), matrix[:, 10]).votes
    assert votes[10] == pytest.approx(2 * 64, rel=0.1)


def test_queries_survive_encoding():
    queries = [QUERY, Query(), Query(tuple(range(17)), (), (State(1 << 16, REPORT_SCAN),), 700, 3)]
    assert [decode_query(query.encoded) for query in queries] == queries


def test_answer_does_not_depend_on_the_measurement_sign(band):
    """Terms are squares, so an answer cannot be a copy of the measurement."""
    pursuit, measurement = band.fleet.pursuits[0], band.create_frame(0, 3)[0][0]
    answers = [pursuit.answer_query(QUERY.encoded, (s * measurement).tobytes()) for s in (1, -1)]
    assert answers[0] == answers[1]


@pytest.mark.parametrize(
    ("query", "values"),
    [
        (QUERY.encoded[:-1], [1] * 32),
        (QUERY.encoded[:-2], [1] * 32),
        (QUERY.encoded * 2, [1] * 32),
        (QUERY.encoded, [1] * 31),
        (QUERY.encoded, [1] * 64),
        (QUERY.encoded, [0] * 32),
        (QUERY.encoded, [np.nan] * 32),
        (Query((256,)).encoded, [1] * 32),
        (Query((), (256,)).encoded, [1] * 32),
        (Query(tuple(range(32))).encoded, [1] * 32),
        (Query(states=(SCAN,) * (MAX_SCAN_COUNT + 1)).encoded, [1] * 32),
        (Query((), (0,) * 512, (State(0, REPORT_UNORDERED),) * 33).encoded, [1] * 32),
        (replace(QUERY, proposal_threshold=0).encoded, [1] * 32),
        (replace(QUERY, rice_bits=15).encoded, [1] * 32),
        (replace(QUERY, sketch_count=0).encoded, [1] * 32),
        (replace(QUERY, sketch_count=9).encoded, [1] * 32),
    ],
    ids=len,
)
def test_malformed_request_is_refused(band, query, values):
    with pytest.raises(ProtocolError):
        band.fleet.pursuits[0].answer_query(query, np.array(values, "<f4").tobytes())
