from functools import reduce

import numpy as np
import pytest

from spectrum_watch.errors import ProtocolError
from spectrum_watch.recovery.query import Query, encode_queries
from spectrum_watch.recovery.sums import ScoreSum, decode_sum, sum_answers

QUERIES = [Query((1, 2, 3, 4), 1, 2, 2, ((0, 0),), 3 * 256, 3), Query((9, 8), 1, 0, 1)]
ENCODED = encode_queries(QUERIES)


@pytest.fixture(scope="module")
def answers(band):
    frame, _ = band.create_frame(0, 4)
    result = []
    for receiver, pursuit in enumerate(band.fleet.pursuits):
        selection = 3 - receiver % 4
        measurements = frame[receiver].tobytes() * selection.bit_count()
        result.append((receiver, selection, pursuit.answer(ENCODED, selection, measurements)))
    return result


def describe_sums(sums):
    return {index: (total.contributors, total.encode()) for index, total in sums.items()}


def test_total_does_not_depend_on_order_or_tree_shape(band, answers):
    expected, rejected = sum_answers(band.shape, ENCODED, answers)
    assert rejected == []
    assert expected[0].contributors == sum(1 << receiver for receiver in range(0, 64, 2))
    groups = [sum_answers(band.shape, ENCODED, answers[start::-5])[0] for start in range(59, 64)]
    actual = {
        index: reduce(
            ScoreSum.merge,
            [decode_sum(band.shape, query, *describe_sums(group)[index]) for group in groups],
        )
        for index, query in enumerate(QUERIES)
    }
    assert describe_sums(actual) == describe_sums(expected)


def test_overlapping_sums_do_not_merge(band, answers):
    left, right = (sum_answers(band.shape, ENCODED, p)[0][0] for p in (answers[:5], answers[4:]))
    with pytest.raises(ProtocolError, match="receiver 4"):
        left.merge(right)


def test_malformed_and_repeated_answers_contribute_nothing(band, answers):
    payload = answers[0][2]
    bad = [(100 + size, 3, payload[:size]) for size in range(len(payload))]
    bad += [(90, 3, payload + b"\0"), (91, 7, payload), (92, -1, payload), (93, 1 << 70, payload)]
    bad += [answers[0]]
    sums, rejected = sum_answers(band.shape, ENCODED, answers[:1] + bad + answers[1:])
    assert rejected == list(range(1, len(bad) + 1))
    assert describe_sums(sums) == describe_sums(sum_answers(band.shape, ENCODED, answers)[0])


def test_corrupted_answer_is_rejected_or_in_range(band, answers):
    generator = np.random.default_rng(0)
    expected = describe_sums(sum_answers(band.shape, ENCODED, answers[4:5])[0])
    rejected_count = 0
    for _ in range(3000):
        data = np.frombuffer(answers[0][2], np.uint8).copy()
        start = generator.integers(len(data))
        data[start : start + generator.integers(1, 6)] = generator.choice([0, 1, 128, 170, 255])
        sums, rejected = sum_answers(band.shape, ENCODED, [(0, 3, data.tobytes()), answers[4]])
        rejected_count += len(rejected)
        assert describe_sums(sums) == expected or not rejected
        decode_sum(band.shape, QUERIES[0], *describe_sums(sums)[0])
    assert 0 < rejected_count < 3000


def test_impossible_sum_is_refused(band, answers):
    contributors, data = describe_sums(sum_answers(band.shape, ENCODED, answers)[0])[0]
    for claimed, claimed_data in [
        (0, data),
        (1, data),
        (contributors, data[:-2]),
        (contributors, data[:-2] + b"\xff\xff"),
        (contributors, b"\xff" * 8 + data[8:]),
    ]:
        with pytest.raises(ProtocolError):
            decode_sum(band.shape, QUERIES[0], claimed, claimed_data)


def test_votes_of_4000_receivers_do_not_overflow(band, answers):
    one = sum_answers(band.shape, ENCODED, answers[:1])[0][0]
    total = ScoreSum((1 << 4000) - 1, one.moments * 4000, np.full_like(one.votes, 24 * 4000))
    decoded = decode_sum(band.shape, QUERIES[0], total.contributors, total.encode())
    np.testing.assert_array_equal(decoded.votes, total.votes)
