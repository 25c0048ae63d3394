"""Traces name the cause of a delay, and add up to the latency that a gateway's clock measures."""

from random import Random

import pytest

from spectrum_watch.cli.explain import summarize_trace
from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.coordinator.status_decider import StatusDecider
from spectrum_watch.errors import ProtocolError
from spectrum_watch.gateway import traces
from spectrum_watch.gateway.follower import Follower
from spectrum_watch.protocol.fusion import Outcome
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.records import Status, decode_record
from spectrum_watch.protocol.traces import MAX_SPAN_COUNT, Stage, Timeline, Traces
from tests.coordinator.scripted_fleet import BAND, HOLDER, ScriptedCluster
from tests.peers import COORDINATOR
from tests.simulator.cluster import Settings, SimulatedCluster
from tests.simulator.world import UNIX_OFFSET_S, Process

GATEWAY = NodeId(Role.GATEWAY, 1)
CLOCK_OFFSET_S = 86_400.0
TOLERANCE_MS = 1.5
"""The links' delays differ by up to 0.2 ms, between gateways and between directions."""


class OffsetFollower(Follower):
    """Its machine was booted a day before the coordinator's."""

    def handle_connect(self, peer, now):
        super().handle_connect(peer, now + CLOCK_OFFSET_S)

    def handle_message(self, peer, message, now):
        super().handle_message(peer, message, now + CLOCK_OFFSET_S)

    def advance(self, now):
        return super().advance(now + CLOCK_OFFSET_S) - CLOCK_OFFSET_S


class TracedCluster(ScriptedCluster):
    def __init__(self):
        super().__init__()
        self.gateway = Process(
            self.world,
            GATEWAY,
            lambda _: OffsetFollower(self.configuration, GATEWAY.number, Random(0)),
            [HOLDER, COORDINATOR],
        )
        self.gateway.start()
        self.run_for(0.5)

    @property
    def store(self):
        return self.gateway.machine.traces

    def list_traces(self, first_frame):
        """Return the traces from `first_frame` on, after checking each against the saved log."""
        self.run_for(0.8)
        found = []
        for record in self.observer.records:
            for frame in range(max(record.frame, first_frame), record.end_frame):
                if trace := self.store.get_trace(frame):
                    saved_time = self.observer.saved_times[record.frame]
                    expected_ms = 1000 * (saved_time - BAND.get_start_time(frame + 1))
                    assert trace.latency_ms == pytest.approx(expected_ms, abs=TOLERANCE_MS)
                    assert min(span.duration_ms for span in trace.spans) >= 0
                    found.append(trace)
        return found


@pytest.fixture
def cluster():
    return TracedCluster()


def find_longest_span(trace):
    return max(trace.spans, key=lambda span: span.duration_ms)


def test_every_frame_is_traced_and_counted_once(cluster):
    cluster.delays_s = dict.fromkeys(range(40), 0.02)
    cluster.get_channel = lambda frame: frame % 100  # No hint predicts it.
    cluster.run_for(2)
    frame = cluster.current_frame
    cluster.run_for(2)
    found = cluster.list_traces(frame)
    assert [trace.frame for trace in found] == [*range(frame, cluster.store.end_frame)]
    stages = [(span.stage, span.iteration) for span in found[0].spans]
    assert stages.index(("measurement", 1)) < stages.index(("quorum", 2))
    assert stages[-2:] == [("save", None), ("delivery", None)]
    frame_count = cluster.store.end_frame - cluster.configuration.first_frame
    assert sum(cluster.store.histograms.list_counts(Stage.SAVE)) == frame_count
    assert "within the budget of 200 ms" in summarize_trace(found[0])


def test_straggler_is_named(cluster):
    frame = cluster.current_frame + 1
    cluster.delays_s = {7: 0.12}
    cluster.run_for(0.3)
    trace = max(cluster.list_traces(frame), key=lambda item: item.latency_ms)
    span = find_longest_span(trace)
    assert (span.stage, span.awaited_receivers) == ("stragglers", ((7, 7),))
    assert "The longest such wait was for receiver 7." in summarize_trace(trace)


def test_later_frames_name_the_frame_that_blocked_them(cluster):
    frame = cluster.current_frame + 2
    cluster.get_outcome = lambda number, key: (
        Outcome.WAITING if key == frame and number >= 20 else Outcome.STORED
    )
    cluster.run_for(3)
    blocker, *later = cluster.list_traces(frame)[:4]
    span = find_longest_span(blocker)
    assert (span.stage, span.awaited_receivers) == ("measurement", ((20, 39),))
    for trace in later:
        span = find_longest_span(trace)
        assert (span.stage, span.awaited_frame) == ("earlier_frame", frame)
        assert f"explain frame {frame}." in summarize_trace(trace)


def test_undecided_status_is_a_stage(cluster, monkeypatch):
    frame, pool_result = cluster.current_frame + 2, StatusDecider._pool_result

    def pool_undecided_result(self, run, job, result, now):
        pool_result(self, run, job, result, now)
        if job.frame == frame:
            job.status_deadline = now + 0.3

    monkeypatch.setattr(StatusDecider, "_pool_result", pool_undecided_result)
    cluster.run_for(1)
    first, second = map(find_longest_span, cluster.list_traces(frame)[:2])
    assert (first.stage, second.stage, second.awaited_frame) == ("status", "earlier_frame", frame)


def test_slow_disk_is_the_save_stage(cluster):
    frame = cluster.current_frame
    cluster.world.processes[HOLDER].sync_s = 0.03
    cluster.run_for(1)
    assert {find_longest_span(trace).stage for trace in cluster.list_traces(frame + 2)} == {"save"}


def test_late_delivery_is_measured_across_unequal_clocks(cluster):
    frame = cluster.current_frame + 1
    for sender in HOLDER, COORDINATOR:
        cluster.world.stall(sender, GATEWAY, 0.7)
    released_at = cluster.world.now + 0.7
    cluster.run_for(2)
    trace = cluster.store.get_trace(frame)
    end_time = released_at - cluster.world.now + cluster.gateway.read_wall_clock()
    expected_ms = 1000 * (end_time - BAND.get_start_time(frame + 1))
    assert find_longest_span(trace).stage == "delivery"
    assert trace.latency_ms == pytest.approx(expected_ms, abs=TOLERANCE_MS)
    assert trace.delivery_error_ms < 1


def test_frames_that_ended_without_a_leader_show_the_election(cluster):
    coordinator = cluster.world.processes[COORDINATOR]
    coordinator.stop()
    frame = cluster.current_frame
    cluster.run_for(5)
    coordinator.start()
    cluster.run_for(6)
    trace = cluster.list_traces(frame)[0]
    assert (trace.frame, trace.spans[0].stage) == (frame, "election")
    assert "over the budget" in summarize_trace(trace) and "take over" in summarize_trace(trace)


def test_each_frame_of_an_insufficient_range_has_its_own_latency(cluster):
    frame = cluster.current_frame + 1
    cluster.set_connected(range(20))
    cluster.run_for(4)
    found = cluster.list_traces(frame)
    assert any(
        record.status is Status.INSUFFICIENT and record.frame_count > 1
        for record in cluster.observer.records
    )
    assert [trace.frame for trace in found] == [*range(frame, cluster.store.end_frame)]


def test_restarted_gateway_does_not_know_earlier_deliveries(cluster):
    frame = cluster.current_frame
    cluster.run_for(1)
    cluster.gateway.stop()
    cluster.gateway.start()
    cluster.run_for(1)
    trace = cluster.store.get_trace(frame)
    assert (trace.delivery_error_ms, trace.spans[-1].stage) == (None, "save")
    assert "reached this gateway is unknown" in summarize_trace(trace)


def test_reconnection_counts_no_trace_twice(cluster):
    cluster.gateway.cut_link(COORDINATOR, 0.01)
    cluster.run_for(2)
    frame_count = cluster.store.end_frame - cluster.configuration.first_frame
    assert cluster.current_frame - cluster.store.end_frame < 10
    assert sum(cluster.store.histograms.list_counts(Stage.SAVE)) == frame_count


def test_oldest_traces_expire(cluster, monkeypatch):
    monkeypatch.setattr(traces, "MAX_RETAINED_BYTES", 4000)
    cluster.run_for(3)
    store = cluster.store
    assert 0 < store.end_frame - store.expired_end_frame < 40  # Of 90 frames.
    assert store.get_trace(store.expired_end_frame - 1) is None
    assert store.get_trace(store.expired_end_frame).frame == store.expired_end_frame


def test_timeline_of_a_long_search_is_bounded():
    timeline = Timeline()
    for iteration in range(1, 1000):
        timeline.enter_stage(Stage.QUORUM, iteration, iteration)
    timeline.enter_stage(Stage.EARLIER_FRAME, 1000)
    timeline.enter_stage(Stage.SAVE, 1001)
    assert [span.stage for span in timeline.spans[MAX_SPAN_COUNT:]] == [
        Stage.FURTHER_ITERATIONS,
        Stage.EARLIER_FRAME,
        Stage.SAVE,
    ]


def test_traces_without_a_query_are_refused(cluster):
    with pytest.raises(ProtocolError, match="without a query"):
        traces.TraceStore(cluster.configuration).add_traces(0, Traces(0, 0, 0, []), 1)


def test_traces_of_two_leaders_add_up_across_a_failover():
    cluster = SimulatedCluster(0, Settings(True, 3, 2))
    world, band, arrival_times = cluster.world, cluster.configuration.band, {}

    def note_arrival(sender, recipient, segment):
        for record in map(decode_record, segment.records if recipient == GATEWAY else ()):
            arrival_times.setdefault(record.frame, UNIX_OFFSET_S + world.now)

    world.receive_observers[Segment].append(note_arrival)
    cluster.start_processes()
    world.run_for(3)
    follower = world.processes[GATEWAY].machine
    world.processes[NodeId(Role.COORDINATOR, follower.get_active_coordinator(world.now))].pause(1.5)
    world.run_for(4)
    frames = [frame for frame in arrival_times if frame < follower.traces.end_frame][1:]
    found = [follower.traces.get_trace(frame) for frame in frames]
    assert {trace.coordinator for trace in found} == {0, 1}
    assert any(trace.spans[0].stage == "election" for trace in found)
    for trace in found:
        expected_ms = 1000 * (arrival_times[trace.frame] - band.get_start_time(trace.frame + 1))
        assert trace.latency_ms == pytest.approx(expected_ms, abs=TOLERANCE_MS)
