"""A correct history passes, and each deliberate corruption breaks the promise that it should."""

import dataclasses
import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from spectrum_watch.chaos import requirements
from spectrum_watch.chaos.checker import Promise, check_history
from spectrum_watch.chaos.connectivity import count_false_reasons
from spectrum_watch.chaos.history import (
    ACKNOWLEDGED,
    DELAY_UNIT_S,
    DELIVERY,
    PUNCTUAL,
    SENT,
    VALID,
    History,
    Outage,
    RadioHistory,
    Roster,
    SavedMap,
)

FRAMES = range(1000, 2000)
FRAME = 1500
ROSTER = range(10)
PERIOD_S = 0.01


def create_map(frame):
    return SavedMap(frame, "ok", [3], [9.0], ((0, 9),), {})


def create_history(receiver_ids=ROSTER, missing_frame=None):
    radios = RadioHistory.allocate(receiver_ids, FRAMES)
    radios.flags[:] = SENT | VALID | PUNCTUAL | ACKNOWLEDGED
    radios.acknowledgement_delays[:] = 0.1 / DELAY_UNIT_S
    history = History(Roster(frozenset(ROSTER)), PERIOD_S, FRAMES, radios, group_commit_s=0.5)
    rows = [(frame, (frame + 1) * PERIOD_S + 0.05, frame) for frame in FRAMES]
    history.deliveries = {name: np.array(rows, DELIVERY) for name in ("subscriber", "re-read")}
    for frame in set(FRAMES) - {missing_frame}:
        history.add_map(create_map(frame))
    return history


def list_violations(history):
    return {(violation.promise, violation.frame) for violation in check_history(history)}


def exclude_last(reason):
    return {"contributors": ((0, 8),), "excluded": {reason: ((9, 9),)}}


def test_correct_history_passes():
    assert not list_violations(create_history())


@pytest.mark.parametrize(
    ("indices", "frame"),
    [
        pytest.param(np.r_[0:500, 501:1000], 1500, id="skipped"),
        pytest.param(np.r_[0:500, 499:1000], 1500, id="duplicated"),
        pytest.param(np.r_[0:500, 501, 500, 502:1000], 1500, id="reordered"),
        pytest.param(np.r_[1:1000], 1000, id="first lost"),
        pytest.param(np.r_[0:999], 1999, id="last lost"),
        pytest.param(np.r_[0:0], 1000, id="all lost"),
    ],
)
def test_wrong_delivery_order(indices, frame):
    history = create_history()
    history.deliveries["subscriber"] = history.deliveries["subscriber"][indices]
    assert (Promise.ORDERED, frame) in list_violations(history)


@pytest.mark.parametrize(
    ("field", "promise"), [("digest", Promise.IMMUTABLE), ("time", Promise.NOT_EARLY)]
)
def test_changed_or_early_map(field, promise):
    history = create_history()
    history.deliveries["subscriber"][field][500] -= 1 if field == "digest" else 0.07
    assert list_violations(history) == {(promise, FRAME)}


@pytest.mark.parametrize("frame", [FRAMES[0], FRAME, FRAMES[-1]])
def test_map_lost_from_log(frame):
    assert list_violations(create_history(missing_frame=frame)) == {(Promise.IMMUTABLE, frame)}


INSUFFICIENT = {"status": "insufficient", "channels": None, "scores": None}
HALF = {"contributors": ((0, 4),), "excluded": {"offline": ((5, 9),)}}
QUORUM = {"contributors": ((0, 5),), "excluded": {"offline": ((6, 9),)}}


@pytest.mark.parametrize(
    ("changes", "promise"),
    [
        ({"contributors": ((0, 8),)}, Promise.PARTITION),
        ({"contributors": ((0, 10),)}, Promise.PARTITION),
        ({"contributors": ((0, 4), (4, 9))}, Promise.PARTITION),
        ({"contributors": ((0, 3), (5, 9))}, Promise.PARTITION),
        ({"excluded": {"late": ((9, 9),)}}, Promise.PARTITION),
        (exclude_last("unknown"), Promise.PARTITION),
        (HALF, Promise.QUORUM),
        (HALF | {"status": "insufficient"}, Promise.QUORUM),
        (QUORUM | INSUFFICIENT, Promise.QUORUM),
        (HALF | INSUFFICIENT, None),
        (QUORUM, None),
        (exclude_last("late"), None),
        (exclude_last("invalid"), Promise.REASONS),
        (exclude_last("no_measurement"), Promise.REASONS),
        (exclude_last("radio_silent"), Promise.REASONS),
        (exclude_last("unproven_time"), None),
        (exclude_last("quarantined"), Promise.REASONS),
    ],
)
@pytest.mark.parametrize("receiver_ids", [ROSTER, ROSTER[7:]])
def test_map_contents(changes, promise, receiver_ids):
    history = create_history(receiver_ids)
    history.radios.flags[:, :-1] = SENT | VALID  # One acknowledgement makes no recovered map due.
    history.add_map(replace(create_map(FRAME), **changes))
    expected = {(promise, FRAME)} if promise else set()
    if changes.get("status") == "insufficient" and receiver_ids != ROSTER:
        expected.add((Promise.VERIFIABLE, FRAME))
    assert list_violations(history) == expected


@pytest.mark.parametrize(
    ("flags", "delay_s", "changes", "promise"),
    [
        (0, 0, {}, Promise.CONTRIBUTORS),
        (SENT | ACKNOWLEDGED, 0.1, {}, Promise.CONTRIBUTORS),
        (SENT | ACKNOWLEDGED, 0.1, exclude_last("invalid"), None),
        (0, 0, exclude_last("invalid"), Promise.REASONS),
        (0, 0, exclude_last("no_measurement"), None),
        (SENT | VALID | ACKNOWLEDGED, 5, exclude_last("no_measurement"), Promise.REASONS),
        (0, 0, exclude_last("unproven_time"), Promise.REASONS),
        (0, 0, exclude_last("radio_silent"), None),
        (SENT | VALID | ACKNOWLEDGED, 0.1, exclude_last("radio_silent"), None),
        (
            SENT | VALID | PUNCTUAL | ACKNOWLEDGED,
            1.2,
            exclude_last("radio_silent"),
            Promise.REASONS,
        ),
        (SENT | VALID | PUNCTUAL | ACKNOWLEDGED, 5, exclude_last("radio_silent"), None),
    ],
)
def test_map_against_what_the_radio_sent(flags, delay_s, changes, promise):
    history = create_history()
    history.radios.flags[500, 9] = flags
    history.radios.acknowledgement_delays[500, 9] = delay_s / DELAY_UNIT_S
    history.add_map(replace(create_map(FRAME), **changes))
    assert list_violations(history) == ({(promise, FRAME)} if promise else set())


@pytest.mark.parametrize(("silent_end_row", "is_true"), [(500, True), (496, True), (495, False)])
def test_radio_is_silent_only_just_after_it_resumes(silent_end_row, is_true):
    history = create_history()
    history.radios.flags[200:silent_end_row, 9] = 0
    history.add_map(replace(create_map(FRAME), **exclude_last("radio_silent")))
    assert ((Promise.REASONS, FRAME) not in list_violations(history)) is is_true


@pytest.mark.parametrize(
    "changes", [exclude_last("unproven_time"), {"unproven_contributors": ((0, 4),)}]
)
def test_injected_faults_leave_no_label_unproven(changes):
    history = create_history()
    history.outages = []
    history.add_map(replace(create_map(FRAME), **changes))
    assert list_violations(history) == {(Promise.PROVEN, FRAME)}


def test_acknowledged_future_frame():
    history = create_history()
    history.radios.stray_results[4, 1] = 1
    assert list_violations(history) == {(Promise.ACKNOWLEDGEMENTS, FRAMES.start)}


def create_outage(drain_rate):
    """Return a window in which no map arrives from 11 s to 13 s."""
    history = create_history()
    del history.deliveries["re-read"]
    times = history.deliveries["subscriber"]["time"]
    times[100:] = np.maximum(times[100:], 13.001 + np.arange(900) * PERIOD_S / drain_rate)
    return requirements.Window(history, ["subscriber"], 10, 20)


@pytest.mark.parametrize(("drain_rate", "is_met"), [(1.9, False), (2.1, True)])
def test_drain_rate(drain_rate, is_met):
    assert requirements.require_drain_rate(13, create_outage(drain_rate)).is_met == is_met


def test_drain_rate_includes_the_wait_for_the_first_map():
    assert requirements.require_drain_rate(13, create_outage(10)).is_met
    assert not requirements.require_drain_rate(11.5, create_outage(10)).is_met


def test_excluding_healthy_receivers_fails():
    window = create_outage(10)
    assert requirements.require_full_maps(window).is_met
    for frame in range(FRAME, FRAME + 11):
        window.history.add_map(replace(create_map(frame), **exclude_last("late")))
    assert not requirements.require_full_maps(window).is_met


def test_outage_requirements():
    window = create_outage(10)
    assert requirements.require_silence(11, 13, window).is_met
    assert not requirements.require_silence(11, 13.1, window).is_met
    assert not requirements.require_p99(window).is_met
    assert not requirements.require_settling([11], window).is_met
    assert requirements.require_settling([11, 12.5], window).is_met
    assert requirements.require_no_backlog(window).is_met
    assert not requirements.require_no_backlog(create_outage(0.9)).is_met
    assert not requirements.require_only_insufficient(11, 15, window).is_met


def test_acknowledged_measurement_of_unsaved_frame_must_be_used():
    window = create_outage(10)
    requirement = requirements.require_acknowledged_used
    assert requirement(11, 13, window).is_met
    window.history.add_map(replace(create_map(1150), **exclude_last("offline")))
    assert not requirement(11, 13, window).is_met
    unacknowledged = dataclasses.replace(window.history, radios=create_history().radios)
    unacknowledged.radios.flags[150, 9] = SENT | VALID
    assert requirement(11, 13, requirements.Window(unacknowledged, [], 10, 20)).is_met


def create_outage_history(recovered_frames):
    history = create_history()
    history.add_map(SavedMap(FRAME, "insufficient", None, None, ((0, 4),), {"offline": ((5, 9),)}))
    history.recovered_maps = {frame: create_map(frame) for frame in recovered_frames}
    rows = [(frame, 0, frame) for frame in recovered_frames]
    history.recovered_deliveries = {name: np.array(rows, DELIVERY) for name in ("first", "second")}
    return history


@pytest.mark.parametrize(
    ("acknowledged_count", "recovered_frames", "expected"),
    [
        (6, [FRAME], set()),
        (5, [], set()),
        (6, [], {(Promise.RECOVERED, FRAME)}),
        (6, [FRAME, FRAME], {(Promise.RECOVERED_ONCE, FRAME)}),
        (6, [FRAME, FRAME + 1], {(Promise.RECOVERED_ONCE, FRAME + 1)}),
    ],
)
def test_acknowledged_quorum_needs_exactly_one_map(acknowledged_count, recovered_frames, expected):
    history = create_outage_history(recovered_frames)
    history.radios.flags[:, acknowledged_count:] = SENT | VALID
    assert list_violations(history) == expected


def test_recovered_map_is_checked_like_a_live_one():
    history = create_outage_history([FRAME])
    history.recovered_maps[FRAME].contributors = ((0, 8),)
    history.recovered_deliveries["second"] = np.array([], DELIVERY)
    assert list_violations(history) == {(Promise.PARTITION, FRAME), (Promise.IMMUTABLE, FRAME)}


def list_split_violations(acknowledged, excluded):
    """Return what two recorders, each with half of the radios, find in an `insufficient` frame."""
    violations = set()
    for receiver_ids in (ROSTER[:5], ROSTER[5:]):
        frames = range(FRAME, FRAME + 1)
        radios = RadioHistory.allocate(receiver_ids, frames)
        radios.flags[0, np.isin(receiver_ids, acknowledged)] = SENT | VALID | ACKNOWLEDGED
        history = History(Roster(frozenset(ROSTER)), PERIOD_S, frames, radios, 0.5)
        history.add_map(SavedMap(FRAME, "insufficient", None, None, (), excluded))
        violations |= list_violations(history)
    return violations


@pytest.mark.parametrize(
    "excluded",
    [
        {"offline": ((0, 9),)},
        {"no_measurement": ((0, 9),)},
        {"radio_silent": ((0, 9),)},
        {"late": ((0, 4),), "no_measurement": ((5, 9),)},
        {"late": ((3, 6),), "invalid": ((0, 2), (7, 9))},
    ],
)
def test_one_of_two_recorders_fails_if_any_quorum_gets_no_map(excluded):
    for acknowledged in itertools.combinations(ROSTER, 6):
        assert (Promise.VERIFIABLE, FRAME) in list_split_violations(acknowledged, excluded)


def test_recorders_pass_a_frame_that_one_of_them_did_not_feed():
    assert not list_split_violations(ROSTER[:5], {"late": ((0, 4),), "radio_silent": ((5, 9),)})


@pytest.mark.parametrize(
    ("contributors", "excluded", "promise"),
    [
        (((0, 2), (4, 8)), {"quarantined": ((9, 9),)}, None),
        (((0, 8),), {"quarantined": ((9, 9),)}, Promise.PARTITION),
        (((0, 2), (4, 9)), {}, Promise.PARTITION),
        (((0, 2), (4, 7)), {"quarantined": ((8, 9),)}, Promise.REASONS),
        (((4, 8),), {"late": ((0, 2),), "quarantined": ((9, 9),)}, Promise.QUORUM),
    ],
)
def test_maps_are_judged_by_the_changed_roster(contributors, excluded, promise):
    history = create_history()
    history.roster = Roster(frozenset(ROSTER) - {3}, frozenset({9}))
    history.add_map(replace(create_map(FRAME), contributors=contributors, excluded=excluded))
    broken = {item for item, frame in list_violations(history) if frame == FRAME}
    assert broken == ({promise} if promise else set())


def test_quarantined_receivers_count_toward_no_quorum():
    roster = Roster(frozenset(ROSTER), frozenset({0}))
    assert not roster.has_quorum(range(6))
    assert roster.has_quorum(range(7))


@pytest.mark.parametrize(
    ("reason", "outages", "false_count"),
    [
        ("offline", [], 1),
        ("offline", [("receiver", 9, 14, 14.5)], 0),
        ("offline", [("receiver", 9, 1, 9)], 1),
        ("offline", [("receiver", 9, 16, 20)], 1),
        ("offline", [("receiver", 8, 1, 20), ("holder", 9, 1, 20)], 1),
        ("offline", [("aggregator", 0, 14, 20)], 1),
        ("offline", [("aggregator", 0, 14, 20), ("aggregator", 1, 14, 20)], 0),
        ("offline", [("coordinator", 0, 14, 20)], 0),
        ("late", [], 0),
        ("late", [("receiver", 9, 9, 20)], 1),
        ("late", [("receiver", 9, 14, 20)], 0),
        ("late", [("receiver", 9, 9, 15)], 0),
    ],
)
def test_late_and_offline_are_compared_with_the_injected_outages(reason, outages, false_count):
    history = create_history()
    history.add_map(replace(create_map(FRAME), **exclude_last(reason)))
    counts = count_false_reasons(history, [Outage(*item) for item in outages], FRAMES)
    assert counts[reason] == counts.total() == false_count
