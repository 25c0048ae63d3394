"""Incidents depend only on the final maps, and recovery loses no id, action or alert."""

import json
import random
from collections import Counter

import pytest
from msgspec.structs import replace

from spectrum_watch import api
from spectrum_watch.errors import InputError
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.history.alerts import _find_violations
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.history.database import open_snapshot
from spectrum_watch.gateway.history.incidents import (
    IncidentQuery,
    blocks,
    find_incident,
    list_undelivered,
    parts,
    read_incidents,
    resolve_action_id,
)
from spectrum_watch.gateway.history.incidents.queries import _locate_alert
from tests.gateway.test_history import build_index
from tests.gateway.test_incident_rules import add_action, add_frames
from tests.gateway.test_recovery_order import (
    FIRST_FRAME,
    RecoveringLog,
    list_alerts,
    list_incidents,
)

FRAME_COUNT = 2600
"""Spans four blocks."""
LAST_OUTAGE_INDEX, LAST_RECOVERY_INDEX = 2100, 2400
CALL_CHANNELS, CARRIER_CHANNELS = (1, 3, 5), (7, 8, 9, 11)
"""A call is on a single channel, and carriers can be adjacent."""


def generate_maps(generator):
    """Yield the fields of each frame's map: hoppers, calls, carriers and unobserved channels."""
    channels = CALL_CHANNELS + CARRIER_CHANNELS
    rates = {item: generator.choices([0.002, 0.01, 0.1], k=2) for item in channels}
    periods = {item: generator.choice([2, 3, 6]) for item in CALL_CHANNELS}
    dwell_counts = [generator.choice([1, 2, 4]) for _ in range(generator.randrange(3))]
    active, hops, is_hopping, is_uncovered = set(), {}, True, False
    for index in range(FRAME_COUNT):
        active ^= {item for item in channels if generator.random() < rates[item][item in active]}
        is_hopping ^= generator.random() < (0.003 if is_hopping else 0.01)
        is_uncovered ^= generator.random() < (0.1 if is_uncovered else 0.003)
        for number, dwell_count in enumerate(dwell_counts):
            if index % dwell_count == 0:
                hops[number] = generator.choice([*range(13, 64), *CALL_CHANNELS])
        listed = {item for item in active if index % periods.get(item, 1) == 0}
        listed |= set(hops.values()) if is_hopping else set()
        yield {
            "channels": listed - {7} if is_uncovered else listed,
            "offline_count": 10 * is_uncovered,
        }


def draw_changes(generator, period_ms):
    attachments = []
    if generator.random() < 0.002:
        channels = generator.sample(CALL_CHANNELS + CARRIER_CHANNELS, 2)
        table = [api.Licence("", "", 1e6 * (100 + item), 1e6 * (101 + item)) for item in channels]
        attachments.append(encode_attachment(licences=table))
    if generator.random() < 0.002:
        hold_s = generator.choice([3, 20, 150, 1200]) * period_ms / 1000
        attachments.append(encode_attachment(incident_settings=api.IncidentSettings(hold_s)))
    return attachments


def is_regrouping(reader):
    query = IncidentQuery(range(FIRST_FRAME, reader.get_end_frame()), range(64), limit=1)
    return json.loads(read_incidents(reader, query))["regrouping"]


def summarize_incidents(incidents):
    """Omit ids and the `recovered` flag."""
    omitted = {"id": None, "recovered": None, "suppressed_by": None}
    return sorted(json.dumps(item | omitted) for item in incidents)


def count_single_alerts(alerts):
    return Counter(channel for item in alerts for channel in item["unlicensed_channels"])


class Twins:
    """A log with outages that an officer and a webhook poll, and the same log without outages.

    With `sets_states`, the officer sets states at any time. That fixes what they saw, which the
    twin never shows, so the twin is then not compared. Otherwise they set states only while nothing
    awaits recovery, and write notes at any time.
    """

    def __init__(self, seed, period_ms, sets_states, create_directory):
        self.generator = generator = random.Random(seed)
        self.log, self.twin = RecoveringLog(period_ms), RecoveringLog(period_ms)
        self.sets_states, self.period_ms = sets_states, period_ms
        self.directory, self.twin_directory = create_directory("log"), create_directory("twin")
        self.alerts, self.served_ids, self.notes = [], set(), {}
        self.delivered_key, self.delivered_ids = (0, 0), set()
        due_indexes, is_outage = {}, False
        outage_rate, end_rate = generator.choice([0.003, 0.02]), generator.choice([0.01, 0.05, 0.3])
        stall_rate, recovered_limit = generator.choice([0, 0.03]), generator.choice([3, 8, 40])
        for index, fields in enumerate(generate_maps(generator)):
            is_outage ^= generator.random() < (end_rate if is_outage else outage_rate)
            is_outage &= index < LAST_OUTAGE_INDEX
            if is_outage:
                delay = generator.randrange(1500) * (generator.random() < stall_rate)
                due_indexes[self.log.end_frame] = min(index + delay, LAST_RECOVERY_INDEX)
            ready = [item for item in self.log.awaited if due_indexes[item] < index]
            limit = 64 if index > LAST_OUTAGE_INDEX else 2 if is_outage else recovered_limit
            recovered = generator.sample(ready[:64], min(generator.randrange(limit), len(ready)))
            changes = draw_changes(generator, period_ms)
            actions = self.poll_gateway() if generator.random() < 0.01 else ([], [])
            self.log.add_frame(
                is_outage=is_outage, recovered=recovered, attachments=changes + actions[0], **fields
            )
            self.twin.add_frame(attachments=changes + actions[1], **fields)
        assert not self.log.awaited
        while is_regrouping(build_index(self.log, self.directory)):
            for log in self.log, self.twin:
                add_frames(log, 200)
        self.incidents = self.check_gateway()

    def check_gateway(self):
        reader = self.reader = build_index(self.log, self.directory, self.generator.random())
        previous, self.alerts = self.alerts, list_alerts(reader)
        assert self.alerts[: len(previous)] == previous
        incidents = list_incidents(reader, limit=10_000)
        current_ids = {item["id"] for item in incidents}
        for incident_id in self.served_ids - current_ids:
            assert find_incident(reader, incident_id, self.log.end_frame).id in current_ids
        self.served_ids |= current_ids
        notes = [action["note"] for item in incidents for action in item["actions"]]
        assert sorted(notes) == sorted(self.notes)
        for key, item in list_undelivered(reader, self.delivered_key, 10_000):
            self.delivered_key = key
            self.delivered_ids.add(item.id)
        visible_ids = {item["id"] for item in incidents if item["state"] != "suppressed"}
        assert visible_ids <= self.delivered_ids
        return incidents

    def poll_gateway(self):
        """Return the attachments of an action for each log."""
        generator = self.generator
        if not (incidents := self.check_gateway()):
            return [], []
        incident = generator.choice(generator.choice([incidents, incidents[-3:]]))
        is_settled = not (self.log.awaited or is_regrouping(self.reader))
        names = ["acknowledge", "suppress", "suppress", "reopen"]
        name = generator.choice(names) if is_settled or self.sets_states else "annotate"
        duration_s = generator.choice([None, self.period_ms / 4]) if name == "suppress" else None
        action = api.IncidentAction(name, str(len(self.notes)), duration_s)
        self.notes[action.note] = incident["id"]
        attachments = [encode_attachment(incident_action=(incident["id"], action))]
        if name == "annotate" or self.sets_states:
            return attachments, []
        expected = summarize_incidents([incident | {"actions": []}])
        twins = list_incidents(build_index(self.twin, self.twin_directory), limit=10_000)
        (twin,) = [
            item for item in twins if summarize_incidents([item | {"actions": []}]) == expected
        ]
        return attachments, [encode_attachment(incident_action=(twin["id"], action))]


def remove_annotations(incidents):
    return [
        item | {"actions": [each for each in item["actions"] if each["action"] != "annotate"]}
        for item in incidents
    ]


@pytest.mark.parametrize("period_ms", [10, 100])
@pytest.mark.parametrize("seed", range(6))
def test_incidents_are_a_function_of_the_final_maps(tmp_path_factory, monkeypatch, seed, period_ms):
    monkeypatch.setattr(parts, "PREFIX_PART_COUNT", 1 + seed % 2)
    twins = Twins(seed, period_ms, False, tmp_path_factory.mktemp)
    expected = build_index(twins.twin, twins.twin_directory)
    assert summarize_incidents(remove_annotations(twins.incidents)) == summarize_incidents(
        list_incidents(expected, limit=10_000)
    )
    assert count_single_alerts(twins.alerts) == count_single_alerts(list_alerts(expected))
    add_frames(twins.twin, 50)  # Decides the held transmissions.
    expected = build_index(twins.twin, twins.twin_directory)
    alert_counts = [item["alert_count"] for item in list_incidents(expected, limit=10_000)]
    assert sum(alert_counts) == len(list_alerts(expected))


@pytest.mark.parametrize("period_ms", [10, 100])
@pytest.mark.parametrize("seed", range(100, 103))
def test_gateways_agree_and_keep_actions_during_recovery(tmp_path_factory, seed, period_ms):
    twins = Twins(seed, period_ms, True, tmp_path_factory.mktemp)
    end_frame = twins.log.end_frame
    for note, incident_id in twins.notes.items():
        assert note in [
            item.note for item in find_incident(twins.reader, incident_id, end_frame).actions
        ]
    other = build_index(twins.log, tmp_path_factory.mktemp("other"), seed)
    assert (list_alerts(other), list_incidents(other, limit=10_000)) == (
        twins.alerts,
        twins.incidents,
    )
    assert list_undelivered(other, (0, 0), 10_000) == list_undelivered(twins.reader, (0, 0), 10_000)


def find_alert_incident(reader, alert):
    return find_incident(reader, f"alert-{alert['id']}", reader.get_end_frame())


@pytest.mark.parametrize("seed", [3, 205])
def test_each_alerts_incident_holds_its_listing(tmp_path_factory, seed):
    """These logs have a held slot that joins a later call."""
    twins = Twins(seed, 100, True, tmp_path_factory.mktemp)
    add_frames(twins.log, 50)  # Decides the held transmissions.
    reader = build_index(twins.log, twins.directory)
    with open_snapshot(reader, 0) as database:
        found, _ = _find_violations(reader, database, (0, 0), twins.log.end_frame, range(0), 10**6)
        for key, item in found:
            totals = _locate_alert(database, reader.configuration.band, item).totals
            assert item.unlicensed_channels[0] in totals.channels, key
            assert totals.start_frame <= item.frame < totals.end_frame, key


def index_log_with_a_shared_id(tmp_path):
    """The hopping incident's first hop turns out to be the end of a carrier."""
    log = RecoveringLog()
    for index in range(12):
        add_frames(log, 1, [2 * index])
    for offset in range(13, 80):
        channels = [60] * (26 <= offset <= 41) + [40] * (offset == 60)
        add_frames(log, 1, channels, is_outage=25 <= offset <= 40)
    add_frames(log, 1, recovered=list(log.awaited))
    add_frames(log, 10)
    reader = build_index(log, tmp_path)
    (alert,) = [item for item in list_alerts(reader) if item["first_channel"] == 60]
    return log, reader, alert


@pytest.mark.xfail(strict=True, reason="before `grouping_version` 3, a hopper has an alert's id")
def test_alert_id_without_its_prefix_names_no_other_incident(tmp_path):
    log, reader, alert = index_log_with_a_shared_id(tmp_path)
    assert find_incident(reader, alert["id"], log.end_frame).first_channel == 60


def test_alert_keeps_its_incident_when_a_hopper_takes_the_same_id_elsewhere(tmp_path):
    log, reader, alert = index_log_with_a_shared_id(tmp_path)
    assert find_incident(reader, alert["id"], log.end_frame).first_channel == 40
    incident = find_alert_incident(reader, alert)
    assert incident.first_channel == 60
    assert resolve_action_id(reader, f"alert-{alert['id']}", log.end_frame) == incident.id
    with pytest.raises(InputError, match=f"no alert has the id {incident.id}"):
        find_alert_incident(reader, {"id": incident.id})


def test_alert_id_names_its_incident(tmp_path):
    log = RecoveringLog()
    add_frames(log, 2, [60], is_outage=True)
    for index in range(20):
        add_frames(log, 1, [2 * index] + [50] * (index % 2))
    add_frames(log, 1, [45], recovered=list(log.awaited))
    reader = build_index(log, tmp_path)
    (held,) = [item["id"] for item in list_alerts(reader) if item["first_channel"] == 45]
    with pytest.raises(UnavailableError, match="not grouped"):
        find_incident(reader, held, log.end_frame)
    add_frames(log, 10)
    reader = build_index(log, tmp_path)
    found = [find_incident(reader, item["id"], log.end_frame).id for item in list_alerts(reader)]
    assert Counter(found) == {item["id"]: item["alert_count"] for item in list_incidents(reader)}


def test_state_action_that_names_a_merged_hop_does_not_hide_the_hopper(tmp_path):
    """The officer saw the hop's own incident, and recovery merged it before their action."""
    log = RecoveringLog()
    for index in range(50):
        add_frames(log, 1, [index // 2], is_outage=index >= 41)
    add_frames(log, 1, recovered=list(log.awaited))
    add_frames(log, 10)
    add_action(log, incident_id := f"{FIRST_FRAME + 41}-20", "suppress")
    states = {item["id"]: item["state"] for item in list_incidents(build_index(log, tmp_path))}
    assert states.pop(incident_id) == "suppressed"
    assert list(states.values()) == ["new"] * 9


def test_old_recovery_reruns_only_the_blocks_that_it_changes(tmp_path, monkeypatch):
    """The carrier starts in the outage and lasts ten blocks, whose parts are only relabelled."""
    log = RecoveringLog()
    add_frames(log, 2, [10], is_outage=True)
    add_frames(log, 10_000, [10])
    build_index(log, tmp_path)
    start_frames, iterate_records = [], blocks.iterate_best_records

    def note_start(reader, database, from_frame, to_frame):
        start_frames.append(from_frame)
        return iterate_records(reader, database, from_frame, to_frame)

    monkeypatch.setattr(blocks, "iterate_best_records", note_start)
    add_frames(log, 1, [10], recovered=list(log.awaited))
    add_frames(log, 1, [10])
    (incident,) = list_incidents(build_index(log, tmp_path))
    assert (incident["id"], incident["start_frame"]) == (f"{FIRST_FRAME + 3}-10", FIRST_FRAME + 1)
    assert (incident["active_frame_count"], start_frames) == (10_004, [FIRST_FRAME])


def test_long_rerun_is_spread_over_later_records(tmp_path):
    """The recovered map widens an incident of twelve blocks, so all of them run again."""
    log = RecoveringLog()
    add_frames(log, 1, [10, 11], is_outage=True)
    add_frames(log, 12_000, [10])
    add_frames(log, 1, [10], recovered=list(log.awaited))
    for frame_count, is_expected, last_channels in (0, True, [10]), (1000, False, [11]):
        add_frames(log, frame_count, [10])
        reader = build_index(log, tmp_path)
        assert is_regrouping(reader) == is_expected
        assert [item["last_channel"] for item in list_incidents(reader)] == last_channels


@pytest.mark.parametrize("is_observed", [False, True])
def test_end_is_uncertain_until_a_map_shows_the_channel_idle(tmp_path, is_observed):
    log = RecoveringLog()
    add_frames(log, 3, [10])
    add_frames(log, 2, is_outage=True)
    add_frames(log, 30)
    add_frames(log, is_observed, recovered=list(log.awaited))
    (incident,) = list_incidents(build_index(log, tmp_path))
    assert incident["end_uncertain"] != is_observed


def test_alert_of_a_map_with_unproven_time_labels_says_so(tmp_path):
    log = RecoveringLog()
    add_frames(log, 1, [10], is_outage=True)
    log.awaited = {
        frame: replace(item, unproven_contributors=((0, 3),)) for frame, item in log.awaited.items()
    }
    add_frames(log, 1, [20], recovered=list(log.awaited))
    alerts = list_alerts(build_index(log, tmp_path))
    assert [(item["first_channel"], item["unproven_time"]) for item in alerts] == [
        (20, False),
        (10, True),
    ]
