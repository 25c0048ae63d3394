from dataclasses import replace
from functools import reduce

import numpy as np
import pytest

from spectrum_watch.errors import ProtocolError
from spectrum_watch.recovery.query import MAX_WEIGHT, REPORT_SCAN, Query, State
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.recovery.sums import ScoreSum, decode_sum, sum_payloads

QUERY = Query((1, 2, 3), (4,), (State(0b011, 0b1111), State(0b001, REPORT_SCAN)), 3 * 256, 3)


@pytest.fixture(scope="module")
def answers(band):
    frame, _ = band.create_frame(0, 4)
    pursuits = enumerate(band.fleet.pursuits)
    return [(r, pursuit.answer_query(QUERY.encoded, frame[r].tobytes())) for r, pursuit in pursuits]


@pytest.fixture(scope="module")
def add_answers(band):
    return lambda answers: sum_payloads(band.shape, QUERY.encoded, dict(answers))


def describe_sum(total):
    rows = np.frombuffer(total.levels, "<u2").reshape(total.contributors.bit_count(), -1)
    return total.contributors, replace(total, levels=rows[rows[:, 0].argsort()].tobytes()).encode()


@pytest.mark.parametrize("group_count", [2, 5, 64])
def test_total_does_not_depend_on_order_or_tree_shape(band, answers, add_answers, group_count):
    expected, malformed = add_answers(answers)
    assert (expected.contributors, malformed) == ((1 << 64) - 1, [])
    groups = [add_answers(answers[63 - start :: -group_count])[0] for start in range(group_count)]
    parts = [decode_sum(band.shape, QUERY, *describe_sum(group)) for group in groups]
    assert describe_sum(reduce(ScoreSum.merge, parts)) == describe_sum(expected)


def test_votes_of_few_contributors_are_sparse(answers, add_answers):
    total = add_answers(answers[:1])[0]
    assert len(total.encode()) == 6 + total.moments.nbytes + 1 + 2 * np.count_nonzero(total.votes)


def test_overlapping_sums_do_not_merge(answers, add_answers):
    with pytest.raises(ProtocolError, match="receiver 4"):
        add_answers(answers[:5])[0].merge(add_answers(answers[4:])[0])


def test_malformed_answers_contribute_nothing(answers, add_answers):
    payload = answers[0][1]
    bad = [(100 + size, payload[:size]) for size in range(len(payload))] + [(90, payload + b"\0")]
    total, malformed = add_answers(answers[:1] + bad + answers[1:])
    assert malformed == list(dict(bad))
    assert describe_sum(total) == describe_sum(add_answers(answers)[0])
    assert add_answers(bad)[0] is None


def test_corrupted_answer_is_rejected_or_in_range(band, answers, add_answers):
    generator = np.random.default_rng(0)
    expected = describe_sum(add_answers(answers[4:5])[0])
    malformed_count = 0
    for _ in range(3000):
        data = np.frombuffer(answers[0][1], np.uint8).copy()
        start = generator.integers(len(data))
        data[start : start + generator.integers(1, 6)] = generator.choice([0, 1, 128, 170, 255])
        total, malformed = add_answers([(0, data.tobytes()), answers[4]])
        malformed_count += len(malformed)
        assert describe_sum(total) == expected or not malformed
        decode_sum(band.shape, QUERY, *describe_sum(total))
    assert 0 < malformed_count < 3000


def test_impossible_sum_is_refused(band, answers, add_answers):
    contributors, data = describe_sum(add_answers(answers)[0])
    one = add_answers(answers[:1])[0]
    moments, offset = one.levels + one.moments.tobytes(), 64 * len(one.levels)
    for claimed, claimed_data in [
        (0, data),
        (1, data),
        (contributors, data[:-1]),
        (contributors, data[:offset] + b"\xff" * 8 + data[offset + 8 :]),
        (contributors, data[:8]),
        (1, moments),
        (1, moments + b"\3"),
        (1, moments + b"\0" + b"\xff\0" * 2 + b"\2\2"),  # Index 512 of 2 * 256 votes.
        (1, moments + b"\0" + b"\0\xff" + b"\0\1"),  # A weight of 256.
        (1, moments + b"\1" + bytes(512) + b"\0\1"),
    ]:
        with pytest.raises(ProtocolError):
            decode_sum(band.shape, QUERY, claimed, claimed_data)


@pytest.mark.parametrize("density", [0, 0.002, 0.1, 0.45, 1])
def test_votes_of_any_density_survive_encoding(band, answers, add_answers, density):
    one, generator = add_answers(answers[:1])[0], np.random.default_rng(0)
    votes = (2 ** generator.uniform(0, 17, len(one.votes))).astype(np.uint32)
    votes *= generator.random(len(votes)) < density
    total = ScoreSum((1 << 4000) - 1, one.moments, votes, one.levels * 4000)
    np.testing.assert_array_equal(decode_sum(band.shape, QUERY, *describe_sum(total)).votes, votes)


@pytest.mark.parametrize("channel_count", [9, 63, 64, 65, 1001])
@pytest.mark.parametrize("density", [0.1, 1])
def test_last_votes_survive_encoding_for_any_channel_count(
    answers, add_answers, channel_count, density
):
    one, shape = add_answers(answers[:1])[0], Shape(8, channel_count)
    size = QUERY.layout.scan_count * channel_count
    votes = 300 * (np.random.default_rng(0).random(size) < density).astype(np.uint32)
    votes[-1] = 511
    total = ScoreSum(0b111, one.moments, votes, one.levels * 3)
    np.testing.assert_array_equal(decode_sum(shape, QUERY, *describe_sum(total)).votes, votes)


@pytest.mark.parametrize("count", [1, 2, 4000])
def test_largest_votes_do_not_overflow(band, answers, add_answers, count):
    one = add_answers(answers[:1])[0]
    votes = np.full_like(one.votes, MAX_WEIGHT * count)
    total = ScoreSum((1 << count) - 1, one.moments * count, votes, one.levels * count)
    np.testing.assert_array_equal(decode_sum(band.shape, QUERY, *describe_sum(total)).votes, votes)
