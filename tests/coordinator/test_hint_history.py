"""First queries are planned from nearby frames, however many frames are in flight."""

from statistics import mean

from spectrum_watch.coordinator.hint_history import MAX_HINT_COUNT, HintHistory
from tests.coordinator.test_lasting_defects import (
    RECEIVER_COUNT,
    create_cluster,
    get_backlog_s,
    restart_coordinator,
)


def test_backlog_of_changing_traffic_needs_no_extra_iterations():
    """A frame takes one iteration if its hints list its channel, and otherwise two."""
    cluster = create_cluster()
    cluster.delays_s = dict.fromkeys(range(RECEIVER_COUNT), 0.15)
    cluster.get_channel = lambda frame: frame // 64 % 8
    cluster.run_for(1)
    frames = range(cluster.current_frame, cluster.current_frame + 512)
    restart_coordinator(cluster, downtime_s=6)
    cluster.run_for(6)
    records = [record for record in cluster.observer.records if record.frame in frames]
    assert [item.channels for item in records] == [(cluster.get_channel(key),) for key in frames]
    assert mean(record.iterations for record in records) < 1.3
    assert get_backlog_s(cluster) < 0.8


def test_hints_end_at_the_nearest_frame():
    history = HintHistory()
    assert history.list_hints(5) == []
    for frame in (*range(1000, 1000 + MAX_HINT_COUNT), 100, 10, 11, 12):
        history.add_hint(frame, frame)
    assert history.list_hints(20) == [10, 11, 12]
    assert history.list_hints(90) == [100]
    assert history.list_hints(900) == [1004]
    assert history.list_hints(5000) == list(range(984 + MAX_HINT_COUNT, 1000 + MAX_HINT_COUNT))
