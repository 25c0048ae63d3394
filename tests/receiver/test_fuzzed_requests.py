"""Extreme and damaged queries, requests and answers, through the compiled kernels.

The kernels have no bounds checks. After changing one, also run this file with NUMBA_BOUNDSCHECK=1
and an empty NUMBA_CACHE_DIR, which turns a stray index into an `IndexError`.
"""

from collections import Counter
from random import Random

import numpy as np
import pytest

from spectrum_watch.errors import ProtocolError
from spectrum_watch.recovery.pursuit import LocalPursuit
from spectrum_watch.recovery.query import HEADER_FIELD_COUNT, Query, encode_queries
from spectrum_watch.recovery.sums import sum_answers
from tests.protocol.fuzzing import mutate_bytes

CASE_COUNT = 600
SHAPES = [(8, 9), (9, 17), (33, 1001), (63, 64), (64, 4096), (256, 300), (8, 32_768)]


def generate_query(random, projection_count, channel_count):
    count = random.choice([0, 1, 5, projection_count - 1, projection_count + 1, 100, 512])
    channels = random.sample(range(channel_count), min(count, channel_count))
    if random.random() < 0.3:
        channels = random.choices([0, channel_count - 1, *channels], k=count)
    base_count = random.randint(0, min(len(channels), random.choice([projection_count, 512])))
    draft_count = min(random.choice([0, 2, 8, 64]), len(channels) - base_count)
    state, pushes = [], []
    is_ascending = random.random() < 0.7  # A receiver refuses any other path.
    for _ in range(random.choice([0, 3, 30, 255]) if draft_count else 0):
        deepest = min(len(state), draft_count - 1)
        del state[random.choice([deepest, random.randint(0, deepest)]) :]
        if is_ascending and draft_count - 1 in state:
            state.pop()
        indices = [index for index in range(draft_count) if index not in state]
        if is_ascending:
            indices = [index for index in indices if index > max(state, default=-1)][:3]
        state.append(random.choice(indices))
        pushes.append((len(state) - 1, state[-1]))
    fitted_count = base_count + random.randint(0, draft_count)
    proposal = random.choice([0, 1, 256, 800, 65_535]), random.randrange(15)
    return Query(tuple(channels), base_count, draft_count, fitted_count, tuple(pushes), *proposal)


def damage_queries(random, queries):
    if random.random() < 0.3:
        return mutate_bytes(random, queries)
    words = np.frombuffer(queries, "<u2").copy()
    index = random.randrange(random.choice([HEADER_FIELD_COUNT, len(words)]))
    words[index] = random.choice([0, 1, 15, 64, 65, 255, 256, 512, 513, 32_768, 65_535])
    return words.tobytes()


def generate_values(random, matrix):
    count = len(matrix)
    noise = np.array([random.gauss() for _ in range(count)])
    column = matrix[:, random.randrange(matrix.shape[1])]
    extremes = np.full(count, 3e38), np.full(count, 1e-45), np.eye(count)[0], 1e-40 * noise
    values = random.choice([noise, noise, column, *extremes]).astype("<f4").tobytes()
    return random.randbytes(4 * count) if random.random() < 0.1 else values


def check_answer(random, pursuit, queries, values):
    """An aggregator accepts whatever a receiver answers, and survives a damaged copy."""
    selection = (1 << len(values)) - 1
    try:
        payload = pursuit.answer(queries, selection, b"".join(values))
    except ProtocolError:
        return "refused"
    answers = [(0, selection, payload), (1, selection, mutate_bytes(random, payload))]
    sums, rejected = sum_answers(pursuit.shape, queries, answers)
    assert 0 not in rejected
    assert len(sums) == len(values)
    return "answered"


@pytest.mark.parametrize("shape", SHAPES, ids=str)
def test_kernels_answer_or_refuse(shape):
    random, results = Random(0), Counter()
    matrix = np.random.default_rng(0).standard_normal(shape, np.float32)
    matrix[:, -1] = matrix[:, 0]
    pursuit = LocalPursuit(matrix)
    for _ in range(CASE_COUNT):
        count = random.choice([1] * 30 + [2, 3, 15, 60])
        queries = encode_queries([generate_query(random, *shape)] * count)
        if random.random() < 0.5:
            queries = damage_queries(random, queries)
        values = [generate_values(random, matrix) for _ in range(count)]
        results[check_answer(random, pursuit, queries, values)] += 1
    assert results.keys() == {"answered", "refused"}
