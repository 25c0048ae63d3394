"""Each answer enters at most one sum, whatever receivers repeat or send late."""

from contextlib import suppress
from functools import reduce

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from spectrum_watch.aggregator.machine import FLUSH_DELAY_S, Aggregator
from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.bitmaps import decode_bitmap, encode_bitmap
from spectrum_watch.protocol.fusion import Answer, Health, Membership, Outcome, Poll, Sums, Tick
from spectrum_watch.recovery.pursuit import LocalPursuit
from spectrum_watch.recovery.sums import ScoreSum, decode_sum, sum_answers
from tests.peers import COORDINATOR, generate_matrix, generate_values
from tests.receiver.driver import CONFIGURATION, QUERY, create_request

RECEIVERS = [NodeId(Role.RECEIVER, number) for number in range(4)]
PURSUIT = LocalPursuit(generate_matrix())
WORK = create_request([7, 8]).work
HEALTH = Health(b"fingerprint", None, {})


def compute_payload(number, spans):
    values = [generate_values(2 * number + index) for index in (0, 1) if spans >> index & 1]
    return PURSUIT.answer(WORK.queries, spans, b"".join(map(np.ndarray.tobytes, values)))


class Driver:
    def __init__(self):
        self.machine, self.now = Aggregator(CONFIGURATION), 1.0
        for node in (COORDINATOR, *RECEIVERS):
            self.machine.handle_connect(node, self.now)
        for node in RECEIVERS:
            self.deliver(node, HEALTH)

    def deliver(self, peer, message):
        self.machine.handle_message(peer, message, self.now)
        return self.advance(0)

    def advance(self, duration_s):
        self.now += duration_s
        self.machine.advance(self.now)
        outbox = list(self.machine.outbox)
        self.machine.outbox.clear()
        return outbox

    def start_tick(self, assigned=0b1111, epoch=(5, 0), work=WORK, lagging=0):
        tick = Tick(epoch, 9, encode_bitmap(assigned), work, encode_bitmap(lagging))
        requests = self.deliver(COORDINATOR, tick)
        self.sequence = requests[0][1].sequence if requests else None
        return [node for node, _ in requests]

    def send_answer(self, number, spans=0b11, outcomes=None):
        answer = Answer(self.sequence, spans, compute_payload(number, spans), outcomes)
        return self.deliver(RECEIVERS[number], answer)


def list_contributors(outbox):
    assert all(peer == COORDINATOR and type(message) is Sums for peer, message in outbox)
    return [(item[0], decode_bitmap(item[1])) for _, message in outbox for item in message.sums]


def test_tick_goes_to_assigned_receivers_and_is_flushed_when_complete():
    driver = Driver()
    assert driver.start_tick(0b0101) == [RECEIVERS[0], RECEIVERS[2]]
    assert driver.send_answer(0) == driver.send_answer(1) == []
    assert list_contributors(driver.send_answer(2)) == [(0, 0b0101), (1, 0b0101)]
    assert driver.machine.counters["unexpected_answers"] == 1


def test_late_answer_follows_as_a_disjoint_sum():
    driver = Driver()
    driver.start_tick()
    driver.send_answer(0)
    assert list_contributors(driver.advance(1)) == [(0, 0b0001), (1, 0b0001)]
    driver.send_answer(0)
    driver.send_answer(3)
    assert list_contributors(driver.advance(1)) == [(0, 0b1000), (1, 0b1000)]


def test_lagging_receiver_is_included_but_does_not_postpone_the_flush():
    driver = Driver()
    driver.start_tick(lagging=0b1100)
    assert driver.send_answer(0) + driver.send_answer(1) == []
    assert driver.advance(0.6 * FLUSH_DELAY_S) + driver.send_answer(2) == []
    assert list_contributors(driver.advance(0.6 * FLUSH_DELAY_S)) == [(0, 0b0111), (1, 0b0111)]
    assert list_contributors(driver.send_answer(3)) == [(0, 0b1000), (1, 0b1000)]


@given(st.lists(st.tuples(st.integers(0, 3), st.integers(0, 3), st.booleans(), st.booleans())))
def test_any_sequence_of_answers_counts_each_receiver_once_per_span(events):
    driver, outbox = Driver(), []
    driver.start_tick()
    for number, spans, is_waiting, is_delayed in events:
        outbox += driver.advance(1) if is_delayed else []
        outbox += driver.send_answer(number, spans, {Outcome.WAITING: 3} if is_waiting else None)
    outbox += driver.advance(1)
    for index in (0, 1):
        parts = [
            decode_sum(PURSUIT.shape, QUERY, decode_bitmap(bitmap), data)
            for _, message in outbox
            for span, bitmap, data in message.sums
            if span == index
        ]
        if parts:
            total = reduce(ScoreSum.merge, parts)  # Raises on an overlap.
            numbers = [number for number in range(4) if total.contributors >> number & 1]
            answers = [(n, 1 << index, compute_payload(n, 1 << index)) for n in numbers]
            expected = sum_answers(PURSUIT.shape, WORK.queries, answers)[0][index]
            assert total.encode() == expected.encode()


@pytest.mark.parametrize(("spans", "payload"), [(3, b""), (3, b"\xff" * 9), (4, b"")])
def test_malformed_answer_is_counted_and_the_others_are_kept(spans, payload):
    driver = Driver()
    driver.start_tick(0b0011)
    driver.deliver(RECEIVERS[0], Answer(driver.sequence, spans, payload))
    assert list_contributors(driver.send_answer(1)) == [(0, 0b0010), (1, 0b0010)]
    assert driver.machine.counters["malformed_answers"] == 1


def test_outcome_for_an_unknown_span_never_reaches_the_coordinator():
    driver = Driver()
    driver.start_tick(0b0011)
    with suppress(ProtocolError):
        driver.send_answer(0, 0, {Outcome.INVALID: 0b100})
    ((_, message),) = driver.send_answer(1) + driver.advance(1)
    assert message.outcomes == []


def test_tick_of_a_deposed_coordinator_is_dropped():
    driver = Driver()
    driver.start_tick(epoch=(5, 0))
    assert driver.start_tick(epoch=(4, 9)) == []
    assert driver.machine.counters["stale_ticks"] == 1


def test_tick_whose_queries_do_not_match_its_frames_is_refused():
    with pytest.raises(ProtocolError, match="do not match"):
        Driver().start_tick(work=replace(WORK, frames=[7]))


def test_membership_reports_only_changes_and_a_disconnection_at_once():
    driver = Driver()
    everyone = dict.fromkeys(range(4), HEALTH)
    assert driver.deliver(COORDINATOR, Poll()) == [(COORDINATOR, Membership(everyone, {}))]
    driver.machine.handle_disconnect(RECEIVERS[2], driver.now)
    assert driver.advance(0) == [(COORDINATOR, Membership({2: None}, {}))]
