"""An aggregator's state machine. It has no durable state.

Each answer enters exactly one `Sums`. A tick is flushed when every assigned receiver has answered
or when answers stop arriving; later answers follow as further, disjoint sums.
"""

import math
from dataclasses import dataclass, field

from spectrum_watch.configuration import Configuration, NodeId, Role
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.bitmaps import decode_bitmap, encode_bitmap, iterate_bits
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.fusion import (
    MAX_SPAN_COUNT,
    Answer,
    Epoch,
    Health,
    Membership,
    Outcome,
    Poll,
    Request,
    Sums,
    Tick,
)
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.recovery.query import decode_queries
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.recovery.sums import sum_answers

MAX_OPEN_TICK_COUNT = 1024
"""Answers to older ticks are dropped; the coordinator reissues what it still needs."""

FLUSH_DELAY_S = 0.002
FLUSH_DELAY_PER_FRAME_S = 0.0007
"""How long after the latest answer an incomplete tick is flushed. Answers to a large tick arrive
further apart, and each flush costs the coordinator a sum per frame."""


@dataclass(slots=True)
class _OpenTick:
    coordinator: NodeId
    tick: Tick
    answered: dict[int, int]
    """For each receiver that owes an answer, the spans that it has answered so far."""
    lagging: set[int]
    """Those of `answered` that the coordinator does not wait for. They never postpone a flush."""
    flush_delay_s: float
    first_answer_at: float | None = None
    answers: list[tuple[int, int, bytes]] = field(default_factory=list)
    outcomes: dict[tuple[int, Outcome], int] = field(default_factory=dict)


class Aggregator(StateMachine):
    def __init__(self, configuration: Configuration) -> None:
        super().__init__()
        self._shape = Shape(configuration.band.projection_count, configuration.band.channel_count)
        self._receivers: dict[NodeId, Health] = {}
        self._unreported: dict[NodeId, dict[int, Health | None]] = {}
        """For each connected coordinator, the membership changes that it has not been told."""
        self._epoch: Epoch = (0, 0)
        self._sequence = 0
        self._ticks: dict[int, _OpenTick] = {}
        self._flush_times: dict[int, float] = {}

    def handle_connect(self, peer: NodeId, now: float) -> None:
        if peer.role is Role.COORDINATOR:
            self._unreported[peer] = {node.number: item for node, item in self._receivers.items()}

    def handle_disconnect(self, peer: NodeId, now: float) -> None:
        if peer.role is Role.COORDINATOR:
            del self._unreported[peer]
            self._epoch = (0, 0)  # Holders restored from a backup may issue lower epochs.
        elif self._receivers.pop(peer, None):
            self._record_change(peer.number, None)
            for coordinator in self._unreported:  # At once, so that no frame waits for it.
                self._report_membership(coordinator)

    def handle_message(self, peer: NodeId, message: Message, now: float) -> None:
        if type(message) is Answer:
            self._collect_answer(peer.number, message, now)
        elif type(message) is Tick:
            self._forward_tick(peer, message)
        elif type(message) is Poll:
            self._report_membership(peer)
        elif type(message) is Health:
            self._receivers[peer] = message
            self._record_change(peer.number, message)

    def advance(self, now: float) -> float:
        deadline = math.inf
        for sequence, flush_time in list(self._flush_times.items()):
            if flush_time <= now:
                self._flush(sequence, now)
            else:
                deadline = min(deadline, flush_time)
        return deadline

    def count_due_answers(self) -> int:
        """Return the fewest answers that would complete a tick that has begun to arrive."""
        return min([len(self._ticks[key].answered) for key in self._flush_times], default=0)

    def _forward_tick(self, coordinator: NodeId, tick: Tick) -> None:
        work = tick.work
        if len(work.frames) + len(work.probes) > MAX_SPAN_COUNT:
            raise ProtocolError(f"a tick has more than {MAX_SPAN_COUNT} spans")
        if len(decode_queries(work.queries)) != len(work.frames):
            raise ProtocolError(f"a tick's {len(work.frames)} frames do not match its queries")
        if tick.epoch < self._epoch:
            self.counters["stale_ticks"] += 1
            return
        self._epoch = tick.epoch
        self._sequence += 1
        request = Request(self._sequence, work)
        assigned = decode_bitmap(tick.assigned)
        targets = [node for node in self._receivers if assigned >> node.number & 1]
        self.outbox += [(node, request) for node in targets]
        owing = dict.fromkeys([node.number for node in targets], 0)
        flush_delay_s = max(FLUSH_DELAY_S, FLUSH_DELAY_PER_FRAME_S * len(work.frames))
        lagging = owing.keys() & iterate_bits(decode_bitmap(tick.lagging))
        self._ticks[self._sequence] = _OpenTick(coordinator, tick, owing, lagging, flush_delay_s)
        self._ticks.pop(self._sequence - MAX_OPEN_TICK_COUNT, None)
        self._flush_times.pop(self._sequence - MAX_OPEN_TICK_COUNT, None)

    def _collect_answer(self, receiver_id: int, answer: Answer, now: float) -> None:
        entry = self._ticks.get(answer.sequence)
        previous = entry.answered.get(receiver_id) if entry else None
        if entry is None or previous is None or previous & answer.answered:
            self.counters["unexpected_answers"] += 1
            return
        if entry.first_answer_at is None:
            entry.first_answer_at = now
        if answer.answered:
            entry.answers.append((receiver_id, answer.answered, answer.payload))
        is_lagging = receiver_id in entry.lagging
        if answer.outcomes and self._collect_outcomes(entry, receiver_id, answer.outcomes):
            entry.answered[receiver_id] = previous | answer.answered
        else:
            del entry.answered[receiver_id]
            entry.lagging.discard(receiver_id)
        if not entry.answered:
            self._flush_times[answer.sequence] = now
        elif is_lagging:
            self._flush_times.setdefault(answer.sequence, now + entry.flush_delay_s)
        else:
            is_complete = len(entry.answered) == len(entry.lagging)
            delay_s = FLUSH_DELAY_S if is_complete else entry.flush_delay_s
            self._flush_times[answer.sequence] = now + delay_s

    def _collect_outcomes(
        self, entry: _OpenTick, receiver_id: int, outcomes: dict[Outcome, int]
    ) -> bool:
        """Return whether the receiver will answer again."""
        work = entry.tick.work
        for outcome, spans in outcomes.items():
            if spans >> len(work.frames) + len(work.probes):
                raise ProtocolError(f"outcome mask {spans:#x} names a span that the tick lacks")
            for index in iterate_bits(spans):
                receivers = entry.outcomes.get((index, outcome), 0)
                entry.outcomes[index, outcome] = receivers | 1 << receiver_id
        return Outcome.WAITING in outcomes

    def _flush(self, sequence: int, now: float) -> None:
        del self._flush_times[sequence]
        entry = self._ticks[sequence]
        sums, rejected = sum_answers(self._shape, entry.tick.work.queries, entry.answers)
        if rejected:
            self.counters["malformed_answers"] += len(rejected)
        message = Sums(
            entry.tick.epoch,
            entry.tick.number,
            [
                (index, encode_bitmap(item.contributors), item.encode())
                for index, item in sums.items()
            ],
            [(*key, encode_bitmap(receivers)) for key, receivers in entry.outcomes.items()],
            now - (entry.first_answer_at or now),
        )
        self.send(entry.coordinator, message)
        entry.first_answer_at, entry.answers, entry.outcomes = None, [], {}
        if not entry.answered:
            del self._ticks[sequence]

    def _record_change(self, receiver_id: int, health: Health | None) -> None:
        for changes in self._unreported.values():
            changes[receiver_id] = health

    def _report_membership(self, coordinator: NodeId) -> None:
        self.send(coordinator, Membership(self._unreported[coordinator], dict(self.counters)))
        self._unreported[coordinator] = {}
