"""The quiet level in the map log. A frame of channel 1 is 30 dB louder, with the same scores."""

from functools import lru_cache

import numpy as np
import pytest

from spectrum_watch.coordinator import quiet_levels
from spectrum_watch.holder.log import HolderLog
from spectrum_watch.protocol.control import Change
from spectrum_watch.protocol.records import FRAME_LIMIT, Status
from tests.coordinator import scripted_fleet
from tests.coordinator.test_lasting_defects import (
    RECEIVER_COUNT,
    create_cluster,
    get_backlog_s,
    list_recovered_maps,
    restart_coordinator,
    run_outage,
)
from tests.coordinator.test_status_decider import list_statuses
from tests.peers import COORDINATOR

QUIET, LOUD = 0, 1


@lru_cache(maxsize=1 << 14)
def compute_payload(number, channel, query):
    pursuit, values = scripted_fleet.get_pursuit_and_values(number, QUIET)
    return pursuit.answer_query(query, (np.frombuffer(values, "<f4") * 32**channel).tobytes())


@pytest.fixture
def cluster(monkeypatch):
    monkeypatch.setattr(scripted_fleet, "compute_payload", compute_payload)
    monkeypatch.setattr(scripted_fleet, "ACTIVE_CHANNEL", QUIET)
    cluster = create_cluster()
    cluster.run_for(1)
    return cluster


def start_signal(cluster, frame_count=FRAME_LIMIT):
    first_frame = cluster.current_frame + 5
    cluster.get_channel = lambda frame: LOUD if 0 <= frame - first_frame < frame_count else QUIET
    return first_frame


def set_level(cluster, setting):
    request_id = len(cluster.observer.results)
    cluster.observer.send(COORDINATOR, Change(request_id, b"x", FRAME_LIMIT, quiet_level=setting))
    cluster.run_for(1)
    return cluster.observer.results[request_id].frame


def test_loud_frames_are_saturated_and_keep_their_channels(cluster):
    first_frame = start_signal(cluster, 3)
    records = cluster.run_for(1)
    assert list_statuses(cluster, first_frame - 1)[:5] == [0, 1, 1, 1, 0]
    assert {item.channels for item in records} == {(QUIET,)}
    quiet_db, loud_db = (function(x.detection_limit_db for x in records) for function in (min, max))
    assert loud_db == pytest.approx(quiet_db + 30, abs=0.5)


@pytest.mark.parametrize("downtime_s", [0, 3])
def test_level_survives_restarts_from_the_onset_of_a_lasting_signal(cluster, downtime_s):
    level_db, first_frame = cluster.observer.status.quiet_level_db, start_signal(cluster)
    for _ in range(2):
        restart_coordinator(cluster, downtime_s)
        cluster.run_for(4)
    statuses = list_statuses(cluster, first_frame)
    assert len(statuses) > 700 and set(statuses) == {Status.SATURATED}
    assert cluster.observer.status.quiet_level_db == level_db is not None


def hide_table(cluster, monkeypatch):
    """Make the holder decline to read the table, as if every copy of its block were damaged."""
    *_, frame = [x.frame for x in cluster.observer.records if isinstance(x.quiet_levels, bytes)]
    read_saved = HolderLog.read_saved
    monkeypatch.setattr(
        HolderLog,
        "read_saved",
        lambda log, start: (b"", []) if start == frame else read_saved(log, start),
    )


def test_unreadable_table_stops_neither_maps_nor_recovery(cluster, monkeypatch):
    level_db, first_frame = cluster.observer.status.quiet_level_db, start_signal(cluster, 100)
    with monkeypatch.context() as patch:
        hide_table(cluster, patch)
        restart_coordinator(cluster)
        run_outage(cluster, 3)
        restart_coordinator(cluster)
        cluster.set_connected(range(RECEIVER_COUNT))
        cluster.run_for(6)
        assert get_backlog_s(cluster) < 0.2
        live_frame = start_signal(cluster, 3)
        cluster.run_for(1)
    assert list_statuses(cluster, live_frame - 1)[:5] == [0, 1, 1, 1, 0]
    maps = list_recovered_maps(cluster)
    assert {item.status for item in maps} == {Status.OK, Status.SATURATED}
    for item in maps:
        assert (item.status is Status.SATURATED) == (0 <= item.frame - first_frame < 100)
    first_frame = start_signal(cluster)
    cluster.run_for(2)
    assert set(list_statuses(cluster, first_frame)) == {Status.SATURATED}
    assert cluster.observer.status.quiet_level_db == level_db


def test_setting_replaces_an_unreadable_table(cluster, monkeypatch):
    start_signal(cluster)
    with monkeypatch.context() as patch:
        hide_table(cluster, patch)
        restart_coordinator(cluster)
        cluster.run_for(3)
        frame = set_level(cluster, "learn")
    cluster.run_for(1)
    assert set(list_statuses(cluster, frame)) == {Status.OK}


def test_recovered_maps_are_classified(cluster):
    first_frame = start_signal(cluster, 100)
    run_outage(cluster, 3)
    restart_coordinator(cluster)
    cluster.set_connected(range(RECEIVER_COUNT))
    cluster.run_for(6)
    maps = list_recovered_maps(cluster)
    assert {item.status for item in maps} == {Status.OK, Status.SATURATED}
    for item in maps:
        assert (item.status is Status.SATURATED) == (0 <= item.frame - first_frame < 100)
        assert item.detection_limit_db is not None


def test_setting_applies_from_its_frame_and_survives_a_restart(cluster):
    level_db = cluster.observer.status.quiet_level_db - 15
    frame = set_level(cluster, level_db)
    restart_coordinator(cluster)
    cluster.run_for(3)
    status = cluster.observer.status
    assert (status.quiet_level_db, status.is_quiet_level_fixed) == (level_db, True)
    before, *after = list_statuses(cluster, frame - 1)
    assert (before, set(after)) == (Status.OK, {Status.SATURATED})
    assert set(list_statuses(cluster, set_level(cluster, "learn"))) == {Status.OK}
    status = cluster.observer.status
    assert (status.quiet_level_db, status.is_quiet_level_fixed) == (
        pytest.approx(level_db + 15),
        False,
    )


def test_table_is_saved_only_when_it_changes_or_is_old(cluster, monkeypatch):
    monkeypatch.setattr(quiet_levels, "REPEAT_PERIOD_MS", 4000)
    restart_coordinator(cluster)
    cluster.run_for(7)
    records = cluster.observer.records
    first, second, *_ = [item.frame for item in records if isinstance(item.quiet_levels, bytes)]
    assert second - first == 400
    assert {item.quiet_levels.frame for item in records if first < item.frame < second} == {first}
