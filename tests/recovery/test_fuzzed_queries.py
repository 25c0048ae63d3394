"""Extreme and damaged queries and answers, through the compiled kernels.

The kernels have no bounds checks. After changing one, also run this file with NUMBA_BOUNDSCHECK=1
and an empty NUMBA_CACHE_DIR, which turns a stray index into an `IndexError`.
"""

from collections import Counter
from random import Random

import numpy as np
import pytest

from spectrum_watch.errors import ProtocolError
from spectrum_watch.recovery.covariance.query import decode_any_query
from spectrum_watch.recovery.pursuit import LocalPursuit
from spectrum_watch.recovery.query import HEADER_FIELD_COUNT, Query, State
from spectrum_watch.recovery.sums import describe_answer, sum_payloads
from tests.protocol.fuzzing import mutate_bytes

CASE_COUNT = 600
SHAPES = [(8, 9), (9, 17), (33, 1001), (63, 64), (64, 4096), (256, 300), (8, 32_768)]


def generate_query(random, projection_count, channel_count):
    channels = random.choice([range(channel_count), [0, 1, channel_count - 1]])
    ordered_count = random.choice([0, 1, 5, 16, 17, projection_count - 1, projection_count])
    ordered = random.choices(channels, k=ordered_count)
    unordered = random.choices(channels, k=random.choice([0, 3, 512]))
    states = [
        State(random.getrandbits(ordered_count), random.getrandbits(4 if index < 4 else 3))
        for index in range(random.choice([0, 1, 3, 30, 255 if ordered_count < 64 else 2]))
    ]
    proposal = random.choice([0, 1, 256, 800, 65_535]), random.randrange(15)
    return Query(tuple(ordered), tuple(unordered), tuple(states), *proposal)


def damage_query(random, query):
    if random.random() < 0.3:
        return mutate_bytes(random, query)
    words = np.frombuffer(query, "<u2").copy()
    index = random.randrange(random.choice([HEADER_FIELD_COUNT, len(words)]))
    words[index] = random.choice([0, 1, 15, 64, 65, 255, 256, 512, 513, 32_768, 65_535])
    return words.tobytes()


@pytest.mark.parametrize("shape", SHAPES, ids=str)
def test_aggregator_accepts_the_queries_and_layouts_of_the_decoder(shape):
    random = Random(1)
    for index in range(CASE_COUNT):
        query = generate_query(random, *shape).encoded
        query = damage_query(random, query) if index % 2 else query
        try:
            decoded = decode_any_query(query)
        except ProtocolError:
            with pytest.raises(ProtocolError):
                describe_answer(query)
        else:
            answer_format, _, scan_count = describe_answer(query)
            assert (*answer_format[:3], scan_count) == decoded.layout
            assert answer_format[3] == decoded.rice_bits


def generate_values(random, matrix):
    count = len(matrix)
    noise = np.array([random.gauss() for _ in range(count)])
    column = matrix[:, random.randrange(matrix.shape[1])]
    extremes = np.full(count, 3e38), np.full(count, 1e-45), np.eye(count)[0], 1e-40 * noise
    values = random.choice([noise, noise, column, *extremes]).astype("<f4").tobytes()
    return random.randbytes(4 * count) if random.random() < 0.1 else values


def check_answer(random, pursuit, query, values):
    """An aggregator accepts whatever a receiver answers, and survives a damaged copy."""
    try:
        payload = pursuit.answer_query(query, values)
    except ProtocolError:
        return "refused"
    answers = {0: payload, 1: mutate_bytes(random, payload or b"\0")}
    assert sum_payloads(pursuit.shape, query, answers)[0].contributors & 1
    return "answered"


@pytest.mark.parametrize("shape", SHAPES, ids=str)
def test_kernels_answer_or_refuse(shape):
    random, results = Random(0), Counter()
    matrix = np.random.default_rng(0).standard_normal(shape, np.float32)
    matrix[:, -1] = matrix[:, 0]
    pursuit = LocalPursuit(matrix)
    for _ in range(CASE_COUNT):
        query = generate_query(random, *shape).encoded
        if random.random() < 0.5:
            query = damage_query(random, query)
        results[check_answer(random, pursuit, query, generate_values(random, matrix))] += 1
    assert results.keys() == {"answered", "refused"}
