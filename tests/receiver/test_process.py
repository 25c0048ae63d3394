"""A receiver process against the state machine.

Both get one seeded history: mostly regular ticks, with gaps, resends, conflicts, invalid values,
heartbeats and messages split at any byte. Their answers and replies must be equal.
"""

import select
import time
from random import Random

import pytest
from msgspec.structs import replace

from spectrum_watch.protocol.framing import HEARTBEAT, encode_message
from spectrum_watch.protocol.fusion import PROVISIONAL_OUTCOMES, Answer, Health
from spectrum_watch.protocol.ingest import Acknowledgement, Refusal
from spectrum_watch.recovery.query import (
    REPORT_SCAN,
    REPORT_UNORDERED,
    Query,
    State,
)
from tests.peers import AGGREGATOR, RADIO, TIMEOUT_S, create_tiny_cluster, generate_matrix
from tests.receiver.driver import (
    QUERY,
    Driver,
    create_constant,
    create_measurement,
    create_request,
)
from tests.receiver.process import accept_link, connect_receiver

TICK_COUNT = 1500
UNSAVED_COUNT = 40
QUERIES = [
    QUERY,
    Query((), (), (State(0, REPORT_SCAN),), 600, 2),
    Query((), tuple(range(128)), (State(0, REPORT_UNORDERED),)),
]


def generate_ticks(random, first_frame):
    """Yield (measurements, request). Every queried frame is settled by then."""
    frame = first_frame
    for sequence in range(TICK_COUNT):
        kind = random.choice(["regular"] * 60 + ["gap", "resend", "conflict", "invalid", "burst"])
        measurements = [create_constant(frame, 0)] if kind == "invalid" else []
        frame += kind in ("gap", "invalid")
        for _ in range(random.randint(2, 20) if kind == "burst" else 1):
            measurements.append(create_measurement(frame))
            frame += 1
        if kind in ("resend", "conflict"):
            measurements.append(create_measurement(frame - 1, 0 if kind == "conflict" else None))
        count = random.choice([1, 2, 3, 4] * 10 + [15, 16, 30])
        request = create_request(
            range(max(frame - count, first_frame), frame),
            max(frame - UNSAVED_COUNT, first_frame),
            clock_frame=first_frame + 10 * TICK_COUNT,
            query=random.choice(QUERIES),
        )
        yield measurements, replace(request, sequence=sequence**3)


def collect_results(request, receive_answer):
    """Return each task's terms or outcome, however the receiver divides them among answers."""
    results = {}
    while len(results) < len(request.tasks):
        answer = receive_answer()
        assert answer.sequence == request.sequence
        assert results.keys().isdisjoint(answer.payloads)
        results |= answer.payloads
        for task_id, outcome in (answer.outcomes or {}).items():
            if outcome not in PROVISIONAL_OUTCOMES:
                results[task_id] = outcome
    return results


def send_irregularly(random, peer, messages):
    data = HEARTBEAT * (random.random() < 0.02) + b"".join(map(encode_message, messages))
    if random.random() < 0.05:
        offset = random.randrange(1, len(data))
        peer.connection.sendall(data[:offset])
        time.sleep(random.choice([0.0005, 0.01]))
        data = data[offset:]
    peer.connection.sendall(data)


def flatten_replies(replies):
    return {item for reply in replies for item in getattr(reply, "frames", [reply])}


@pytest.mark.parametrize("tls", [False, True])
def test_process_equals_the_state_machine(tmp_path, tls):
    cluster, random = create_tiny_cluster(tmp_path, tls=tls), Random(tls)
    first_frame = cluster.configuration.first_frame
    driver, expected_replies, replies = Driver(first_frame=first_frame), [], []

    def check_answers(aggregator, request):
        send_irregularly(random, aggregator, [request])
        expected = collect_results(request, driver.deliver(AGGREGATOR, request).pop)
        assert collect_results(request, lambda: aggregator.receive(Answer, Health)) == expected

    clock_frame = first_frame + 10 * TICK_COUNT
    driver.deliver(AGGREGATOR, create_request([], clock_frame=clock_frame))
    with connect_receiver(cluster, generate_matrix(), clock_frame) as (radio, aggregator, _):
        for measurements, request in generate_ticks(random, first_frame):
            send_irregularly(random, radio, measurements)
            expected_replies += driver.deliver(RADIO, *measurements)
            check_answers(aggregator, request)
        expected = flatten_replies(expected_replies + driver.commit())
        while len(flatten_replies(replies)) < len(expected):
            replies.append(radio.receive(Acknowledgement | Refusal))
        assert flatten_replies(replies) == expected

    driver.restart()
    with connect_receiver(cluster, generate_matrix(), clock_frame) as (radio, aggregator, _):
        unsaved = range(request.progress.saved_end_frame, request.tasks[-1].id + 1)
        check_answers(aggregator, create_request(unsaved[-1:], clock_frame=clock_frame))
        measurement = create_measurement(unsaved.stop)
        radio.send(measurement)
        driver.deliver(RADIO, measurement)
        check_answers(aggregator, create_request(unsaved, clock_frame=clock_frame))


def test_other_aggregator_is_answered_between_two_requests_of_a_busy_link(tmp_path):
    cluster = create_tiny_cluster(tmp_path)
    first_frame, backup = (
        cluster.configuration.first_frame,
        cluster.configuration.get_aggregators(0)[1],
    )
    with (
        connect_receiver(cluster, generate_matrix(), first_frame + 1000) as (radio, busy, _),
        accept_link(cluster, backup) as other,
    ):
        for frame in range(first_frame, first_frame + 200):
            radio.send(create_measurement(frame))
            request = create_request([frame], frame, clock_frame=first_frame + 1000)
            other_request = replace(request, tasks=request.tasks[: frame % 2])
            other.send(other_request)
            for _ in range(3):
                busy.send(request)
                expected = collect_results(request, lambda: busy.receive(Answer, Health))
            assert select.select([other.connection], [], [], 0)[0]
            assert other.receive(Answer, Health).payloads == (expected if frame % 2 else {})


def test_busy_receiver_sends_heartbeats_and_closes_a_silent_link(tmp_path):
    cluster = create_tiny_cluster(tmp_path, link_timeout_ms=2000)
    frame, backup = cluster.configuration.first_frame, cluster.configuration.get_aggregators(0)[1]
    clock_frame, received = frame + 100_000, b""
    with (
        connect_receiver(cluster, generate_matrix(), clock_frame) as (radio, busy, _),
        accept_link(cluster, backup) as silent,
    ):
        deadline, data = time.monotonic() + TIMEOUT_S, None
        while data != b"":
            assert time.monotonic() < deadline
            radio.send(create_measurement(frame := frame + 1))
            busy.send(request := create_request([frame], frame, clock_frame=clock_frame))
            collect_results(request, lambda: busy.receive(Answer, Health))
            if select.select([silent.connection], [], [], 0.01)[0]:
                received += (data := silent.connection.recv(2**16))
    assert received.endswith(HEARTBEAT)


def test_sigterm_during_the_compiled_loop_is_a_clean_exit(tmp_path):
    cluster = create_tiny_cluster(tmp_path)
    first_frame = cluster.configuration.first_frame
    with connect_receiver(cluster, generate_matrix(), first_frame + 100) as (
        radio,
        aggregator,
        process,
    ):
        for frame in range(first_frame, first_frame + 20):
            radio.send(create_measurement(frame))
            aggregator.send(request := create_request([frame], frame, clock_frame=frame + 100))
            collect_results(request, lambda: aggregator.receive(Answer, Health))
            time.sleep(0.005)
        process.terminate()
        assert process.wait(TIMEOUT_S) == 0
