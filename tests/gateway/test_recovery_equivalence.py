"""A log with recovered outages gives the incidents of the same maps without the outages."""

import random
from itertools import count, islice

import pytest

from spectrum_watch import api
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.history.incidents import find_incident
from tests.gateway.test_history import build_index
from tests.gateway.test_incident_rules import add_action, add_frames
from tests.gateway.test_recovery_order import (
    FIRST_FRAME,
    RecoveringLog,
    list_alerts,
    list_incidents,
)

FRAME_COUNT = 500
FIELDS = "first_channel", "start_frame", "end_frame", "alert_count", "active_frame_count"


def generate_hops(generator):
    for index in count():
        yield from [{"channels": [10 + index % 27 * 2]}] * generator.choice([1, 2, 2, 3])


def generate_bursts(generator):
    rates, active = {item: generator.choices([0.005, 0.03, 0.3], k=2) for item in (2, 5, 8)}, set()
    while True:
        active ^= {item for item in rates if generator.random() < rates[item][item in active]}
        yield {"channels": set(active)}


def generate_hold_changes(generator):
    for frame in generate_bursts(generator):
        settings = api.IncidentSettings(generator.choice([0.3, 1, 2, 6]))
        attachments = [encode_attachment(incident_settings=settings)]
        yield frame | {"attachments": attachments * (generator.random() < 0.03)}


def generate_uncovered_maps(generator):
    """Only the region that comes and goes hears channels 2 and 5."""
    is_uncovered = False
    for frame in generate_bursts(generator):
        is_uncovered ^= generator.random() < 0.04
        yield (
            {"channels": frame["channels"] - {2, 5}, "offline_count": 10} if is_uncovered else frame
        )


def generate_covariance_maps(generator):
    for frame in generate_uncovered_maps(generator):
        yield frame | {"covariance_score": generator.choice([None, 100, 100])}


def summarize_log(directory, frames, seed, outage_rate):
    """Return the alerts' channels and the incidents. Some frames outwait the reorder timeout."""
    generator, log, due_indexes, is_outage = random.Random(seed), RecoveringLog(), {}, False
    for index, frame in enumerate([*frames, {"channels": ()}]):
        is_outage = 60 < index < 380 and is_outage != (generator.random() < outage_rate)
        if is_outage:
            is_stalled = seed % 2 and generator.random() < 0.04
            due_indexes[log.end_frame] = min(index + is_stalled * generator.randrange(300), 400)
        ready = [item for item in log.awaited if due_indexes[item] < index]
        recovered_count = generator.randrange(1 + seed % 3 if is_outage else 8)
        recovered = generator.sample(ready[:8], min(recovered_count, len(ready)))
        log.add_frame(is_outage=is_outage, recovered=recovered, **frame)
    assert not log.awaited
    reader = build_index(log, directory, seed)
    incidents = sorted([item[name] for name in FIELDS] for item in list_incidents(reader))
    return sorted(item["first_channel"] for item in list_alerts(reader)), incidents


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize(
    "generate_frames",
    [generate_hops, generate_hold_changes, generate_uncovered_maps, generate_covariance_maps],
)
def test_recovered_outages_change_no_incident(tmp_path_factory, generate_frames, seed):
    frames = list(islice(generate_frames(random.Random(seed)), FRAME_COUNT))
    expected, found = (
        summarize_log(tmp_path_factory.mktemp("index"), frames, seed, rate) for rate in (0, 0.02)
    )
    assert found == expected


def add_hops(log, indexes, other_channels=(), **options):
    for index in indexes:
        add_frames(log, 1, [index // 2, *other_channels], **options)


@pytest.mark.parametrize(("name", "is_merged"), [("annotate", True), ("suppress", False)])
def test_action_on_a_hop_at_the_start_of_an_outage_is_kept(tmp_path, name, is_merged):
    log = RecoveringLog()
    add_hops(log, range(41))
    add_hops(log, range(41, 50), is_outage=True)
    add_action(log, incident_id := f"{FIRST_FRAME + 41}-20", name, note="seen")
    add_frames(log, 1, recovered=list(log.awaited))
    add_frames(log, 10)
    incident = find_incident(build_index(log, tmp_path), incident_id, log.end_frame)
    assert [item.note for item in incident.actions] == ["seen"]
    assert (incident.hop_channel_count > 0, incident.state == "new") == (is_merged, is_merged)


def list_call_incidents(directory, period, outage_index):
    """Channel 60 is listed in every `period`-th of 40 frames, beside a hopper."""
    log = RecoveringLog()
    for index in range(80):
        is_listed = index >= 40 and index % period == 0
        add_hops(log, [index], [60] * is_listed, is_outage=outage_index <= index < 70)
    add_frames(log, 1, recovered=list(log.awaited))
    add_frames(log, 10)
    return list_incidents(build_index(log, directory), channels=range(60, 61))


@pytest.mark.parametrize("outage_index", [41, 43, 45])
@pytest.mark.parametrize("period", [1, 2], ids=["carrier", "slots"])
def test_call_that_starts_just_before_an_outage_is_no_hop(tmp_path, period, outage_index):
    (incident,) = list_call_incidents(tmp_path, period, outage_index)
    assert (incident["id"], incident["hop_channel_count"]) == (f"{FIRST_FRAME + 41}-60", 0)
    assert incident["active_frame_count"] == 40 // period


@pytest.mark.parametrize("outage_index", [42, 44])
def test_call_that_is_idle_when_an_outage_starts_gets_an_incident(tmp_path, outage_index):
    incidents = list_call_incidents(tmp_path, 2, outage_index)
    (incident,) = [item for item in incidents if not item["hop_channel_count"]]
    assert (incident["start_frame"], incident["end_frame"]) == (FIRST_FRAME + 41, FIRST_FRAME + 80)


@pytest.mark.parametrize("outage_index", [42, 44])
def test_first_slot_before_an_outage_is_not_counted_as_a_hop(tmp_path, outage_index):
    incidents = list_call_incidents(tmp_path, 2, outage_index)
    assert [item["hop_channel_count"] for item in incidents] == [0]
    assert incidents[0]["active_frame_count"] == 20


@pytest.mark.parametrize("outage_count", [1, 30])
@pytest.mark.parametrize("closing_delay", [0, 5, 200])
def test_hop_before_an_unrecovered_outage_is_counted(tmp_path, outage_count, closing_delay):
    log = RecoveringLog()
    add_hops(log, range(40))
    add_frames(log, 1)
    add_frames(log, outage_count, is_outage=True)
    add_frames(log, closing_delay)
    log.awaited.clear()
    add_frames(log, 10)
    incidents = list_incidents(build_index(log, tmp_path))
    assert [item["alert_count"] for item in incidents] == [1] * 8 + [12]
    assert (incidents[-1]["active_frame_count"], incidents[-1]["hop_channel_count"]) == (24, 12)


def list_recovered_call_incidents(directory, call_indexes):
    """Channel 60 is listed at `call_indexes`, beside a hopper. The outage is from 30 to 70."""
    log = RecoveringLog()
    for index in range(90):
        add_hops(log, [index], [60] * (index in call_indexes), is_outage=30 <= index < 70)
    add_frames(log, 1, recovered=list(log.awaited))
    add_frames(log, 10)
    return list_incidents(build_index(log, directory), channels=range(60, 61))


def test_recovered_call_beside_a_hopper_has_one_incident(tmp_path):
    incidents = list_recovered_call_incidents(tmp_path, range(40, 90, 2))
    assert [(item["hop_channel_count"], item["alert_count"]) for item in incidents] == [(0, 25)]


def test_last_slot_after_an_outage_is_not_counted_as_a_hop(tmp_path):
    incidents = list_recovered_call_incidents(tmp_path, range(41, 72, 2))
    assert [item["hop_channel_count"] for item in incidents] == [0]


def test_slots_between_two_close_outages_are_not_counted_as_hops(tmp_path):
    log = RecoveringLog()
    for index in range(95):
        is_outage = 30 <= index < 85 and index != 69
        add_hops(log, [index], [60] * (index in range(41, 70, 2)), is_outage=is_outage)
    add_frames(log, 1, recovered=list(log.awaited))
    add_frames(log, 10)
    incidents = list_incidents(build_index(log, tmp_path), channels=range(60, 61))
    assert [item["hop_channel_count"] for item in incidents] == [0]


@pytest.mark.parametrize("has_outage", [False, True])
def test_last_slot_after_an_outage_opens_no_hopping_incident(tmp_path, has_outage):
    """The hopper stops after eight channels, so the band is hopping without a hopping incident."""
    log = RecoveringLog()
    add_hops(log, range(16))
    for index in range(16, 70):
        is_outage = has_outage and 20 <= index < 56
        add_frames(log, 1, [60] * (index in range(26, 57, 2)), is_outage=is_outage)
    add_frames(log, 1, recovered=list(log.awaited))
    add_frames(log, 10)
    incidents = list_incidents(build_index(log, tmp_path), channels=range(60, 61))
    assert [(item["hop_channel_count"], item["alert_count"]) for item in incidents] == [(0, 16)]


@pytest.mark.parametrize("gap_delay", [0, 120])
def test_short_call_whose_gap_is_recovered_last_has_its_active_frames(tmp_path, gap_delay):
    """The reorder timeout is 100 frames. `gap_delay` applies to the idle frame between slots."""
    log = RecoveringLog()
    for index in range(60):
        add_hops(log, [index], [60] * (index in (40, 41, 43)), is_outage=36 <= index < 50)
    add_frames(log, 1, recovered=log.awaited.keys() - {FIRST_FRAME + 43})
    add_frames(log, gap_delay)
    add_frames(log, 1, recovered=list(log.awaited))
    add_frames(log, 10)
    incidents = list_incidents(build_index(log, tmp_path), channels=range(60, 61))
    assert [(item["alert_count"], item["active_frame_count"]) for item in incidents] == [(2, 3)]


@pytest.mark.parametrize("delay", [0, 120])
def test_hop_on_a_calls_channel_after_a_late_recovery_leaves_no_empty_incident(tmp_path, delay):
    log = RecoveringLog()
    for index in range(100):
        is_listed = index in range(31, 40, 2) or index == 70
        add_hops(log, [index], [60] * is_listed, is_outage=40 <= index < 67)
    add_frames(log, 1, recovered=log.awaited.keys() - {FIRST_FRAME + 44})
    add_frames(log, delay)
    add_frames(log, 1, recovered=list(log.awaited))
    add_frames(log, 10)
    incidents = list_incidents(build_index(log, tmp_path), channels=range(60, 61))
    assert [item["active_frame_count"] for item in incidents] == [85, 5]


@pytest.mark.parametrize("has_outage", [False, True])
def test_hopping_incident_counts_each_of_two_simultaneous_hops(tmp_path, has_outage):
    log = RecoveringLog()
    for index in range(60):
        add_hops(log, [index], [60] * (index == 40), is_outage=has_outage and 36 <= index < 50)
    add_frames(log, 1, recovered=list(log.awaited))
    add_frames(log, 10)
    incidents = list_incidents(build_index(log, tmp_path), channels=range(60, 61))
    assert [item["active_frame_count"] for item in incidents] == [45]


@pytest.mark.parametrize("closing_delay", [0, 200])
def test_hop_after_an_unrecovered_outage_is_counted(tmp_path, closing_delay):
    log = RecoveringLog()
    add_hops(log, range(40))
    add_frames(log, 1)
    add_frames(log, 5, is_outage=True)
    add_hops(log, range(40, 50))
    add_frames(log, closing_delay)
    log.awaited.clear()
    add_frames(log, 20)
    incidents = list_incidents(build_index(log, tmp_path))
    assert [item["alert_count"] for item in incidents] == [1] * 8 + [17]
    assert incidents[-1]["active_frame_count"] == 34


def test_hop_is_not_left_behind_by_an_incident_that_ended_in_an_outage(tmp_path):
    log = RecoveringLog()
    for index in range(90):
        is_listed = 30 <= index < 42 or index == 80
        add_hops(log, [index], [60] * is_listed, is_outage=40 <= index < 75)
    add_frames(log, 1, recovered=list(log.awaited))
    add_frames(log, 10)
    incidents = list_incidents(build_index(log, tmp_path), channels=range(60, 61))
    assert [item["end_frame"] for item in incidents if not item["hop_channel_count"]] == [
        FIRST_FRAME + 43
    ]


def test_live_alert_does_not_wait_for_a_replay_that_has_timed_out(tmp_path):
    """The region is never covered, and the outage's second frame is never recovered."""
    log = RecoveringLog()
    add_frames(log, 2, [10], is_outage=True, offline_count=10)
    add_frames(log, 1, recovered=list(log.awaited)[:1], offline_count=10)
    add_frames(log, 150, offline_count=10)
    add_frames(log, 1, [10], offline_count=10)
    assert len(list_alerts(build_index(log, tmp_path))) == 2


def test_recovered_listings_count_while_an_earlier_outage_awaits_recovery(tmp_path):
    """The live run lasts through both outages, but the first one's maps end its incident."""
    log = RecoveringLog()
    add_frames(log, 1, [10])
    add_frames(log, 30, is_outage=True)
    add_frames(log, 1, offline_count=10)
    add_frames(log, 1, recovered=list(log.awaited)[:-1], offline_count=10)
    add_frames(log, 5, [10], is_outage=True)
    for frames in list(log.awaited)[1:], list(log.awaited)[:1]:
        add_frames(log, 1, recovered=frames)
    incidents = list_incidents(build_index(log, tmp_path))
    assert [(item["alert_count"], item["active_frame_count"]) for item in incidents] == [
        (1, 1),
        (1, 5),
    ]
