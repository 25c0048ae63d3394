"""No message that leaves a receiver carries its measurement or its matrix.

The tests act as a real receiver process's radio and aggregator, and capture its uplink. A search
for raw values cannot rule out an encoding, so they also show that the uplink is many-to-one: other
measurements and other matrices produce the same bytes, hence no decoder can recover either.

This is data minimization, not secrecy. The uplink reveals the residual's power in dB, the squared
cosine between the residual and each queried or proposed column, the matrix's scale and a hash of
its signs. So it shows what one receiver hears, and how strongly. An aggregator that also knew the
matrix could estimate the measurement, up to its sign, from enough terms.
"""

import time
from itertools import cycle

import numpy as np
import pytest
from msgspec.structs import replace

from spectrum_watch.protocol.fusion import Answer, Health
from spectrum_watch.protocol.ingest import Measurement
from spectrum_watch.recovery.planner import Policy, plan_first_query
from spectrum_watch.recovery.query import (
    REPORT_NON_MEMBERS,
    REPORT_UNORDERED,
    Query,
    State,
)
from spectrum_watch.recovery.statistics import Shape
from tests.peers import (
    BAND,
    create_tiny_cluster,
    generate_matrix,
    generate_values,
)
from tests.receiver.driver import QUERY, create_request
from tests.receiver.process import connect_receiver

MATRIX = generate_matrix()
MEASUREMENTS = np.array([generate_values(seed) + 3 * MATRIX[:, 5 + seed] for seed in range(8)])
QUERIES = [
    plan_first_query(Shape(*MATRIX.shape), (), Policy(100, is_round_trip_costly=True)),
    QUERY,
    Query((), tuple(range(BAND.channel_count)), (State(0, REPORT_UNORDERED),)),
    Query(tuple(range(BAND.projection_count - 1)), (), (State(0, REPORT_NON_MEMBERS),)),
]


@pytest.fixture(scope="module")
def capture_uplink(tmp_path_factory):
    def capture(matrix, measurements):
        """Return the uplink's bytes, its first `Health` without the time, and the answers."""
        cluster = create_tiny_cluster(tmp_path_factory.mktemp("privacy"))
        frame = BAND.get_frame(time.time())
        with connect_receiver(cluster, matrix, frame + len(measurements)) as (radio, aggregator, _):
            health = replace(aggregator.health, unix_time=None)
            answers = list(ask_queries(radio, aggregator, measurements, frame))
            return aggregator.received_bytes, health, answers

    return capture


def ask_queries(radio, aggregator, measurements, first_frame):
    for frame, values in enumerate(measurements, first_frame):
        radio.send(Measurement(frame, values.tobytes()))
        for query in QUERIES:
            aggregator.send(create_request([frame], clock_frame=frame + 1, query=query))
            while not (answer := aggregator.receive(Answer, skip=Health)).payloads:
                pass
            yield answer.payloads[frame]


@pytest.fixture(scope="module")
def baseline(capture_uplink):
    return capture_uplink(MATRIX, MEASUREMENTS)


def test_uplink_holds_no_raw_value(baseline):
    uplink, _, answers = baseline
    assert len(set(answers)) == len(MEASUREMENTS) * len(QUERIES)
    windows = {uplink[offset : offset + 4] for offset in range(len(uplink))}
    unit_columns = MATRIX / np.linalg.norm(MATRIX, axis=0)
    for array in (MEASUREMENTS, MATRIX, unit_columns):
        for dtype in ("<f4", ">f4", "<f8", ">f8"):
            assert not any(
                value.tobytes() in uplink for value in array.astype(dtype).reshape(-1, 1)
            )
    for values in MEASUREMENTS.astype("<f2"):
        assert values[:2].tobytes() not in windows


def test_negated_measurements_give_the_same_uplink(baseline, capture_uplink):
    assert capture_uplink(MATRIX, -MEASUREMENTS)[1:] == baseline[1:]


def remove_scales(answers):
    """Clear the 12 bits with the matrix's overall scale, which a detection limit in dBm needs.

    They must be equal in all answers, so that they cannot carry the columns' scales in parts.
    """
    results, codes = list(map(bytearray, answers)), set()
    for answer, query in zip(results, cycle(QUERIES)):
        end = query.layout.coarse_count + 2 * query.layout.level_count
        codes.add(bytes(answer[end - 2 : end]))
        answer[end - 2 : end] = answer[end - 2] & 15, 0
    assert len(codes) == 1
    return results


def test_matrix_with_rescaled_columns_gives_the_same_uplink(baseline, capture_uplink):
    scales = np.float32(2) ** np.random.default_rng(0).integers(1, 9, BAND.channel_count, np.int8)
    _, health, answers = capture_uplink(MATRIX * scales, MEASUREMENTS)
    assert (health, *remove_scales(answers)) == (baseline[1], *remove_scales(baseline[2]))


def test_rotated_matrix_and_measurements_give_the_same_score_terms(baseline, capture_uplink):
    """Terms depend on (A, y) only through inner products, which every orthogonal Q preserves.

    Proposals scan a 4-bit copy of the matrix, so they agree only approximately.
    """
    rotation = np.linalg.qr(generate_matrix(1)[:, : BAND.projection_count].astype(float))[0]
    matrix, measurements = np.float32(rotation @ MATRIX), np.float32(MEASUREMENTS @ rotation.T)
    assert abs(np.corrcoef(matrix.ravel(), MATRIX.ravel())[0, 1]) < 0.3
    _, _, answers = capture_uplink(matrix, measurements)
    assert answers[2 :: len(QUERIES)] == baseline[2][2 :: len(QUERIES)]
