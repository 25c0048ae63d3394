"""Whatever the order of recovery, alerts and incidents end up as one pass over the maps gives."""

import dataclasses
import json
import random
from collections import Counter
from itertools import islice
from typing import get_args

import pytest
from msgspec.structs import replace

from spectrum_watch import api
from spectrum_watch.gateway.history.alerts import read_alerts
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.history.incidents import IncidentQuery, find_incident, read_incidents
from spectrum_watch.protocol.bitmaps import convert_to_ranges
from spectrum_watch.protocol.records import Status
from tests.gateway.mock_cluster import BAND, MemoryLog, create_configuration, create_record
from tests.gateway.test_history import build_index

FIRST_FRAME, FRAME_COUNT, HOLD_FRAMES = 1_000_700, 900, 20
SINGLE_CHANNELS, ADJACENT_CHANNELS = (2, 5, 8, 11), (20, 21)
CHANNELS = SINGLE_CHANNELS + ADJACENT_CHANNELS
STATES = get_args(api.IncidentState)


def list_alerts(reader):
    frames = range(reader.configuration.first_frame, reader.get_end_frame())
    return json.loads(read_alerts(reader, frames, None, 10_000))["alerts"]


def list_incidents(reader, **options):
    frames = range(reader.configuration.first_frame, reader.get_end_frame())
    defaults = {"frames": frames, "channels": range(64), "is_descending": False}
    query = IncidentQuery(states=STATES, **defaults | options)
    return json.loads(read_incidents(reader, query))["incidents"]


class RecoveringLog(MemoryLog):
    """Lists the frames that await recovery in each record, as a coordinator does."""

    def __init__(self, frame_period_ms=100):
        band = replace(BAND, frame_period_ms=frame_period_ms)
        super().__init__(create_configuration(band=band, first_frame=FIRST_FRAME))
        self.awaited, self.maps = {}, {}
        settings = api.IncidentSettings(HOLD_FRAMES * frame_period_ms / 1000)
        self.append(attachments=[encode_attachment(licences=[], incident_settings=settings)])

    def add_frame(self, channels, is_outage=False, recovered=(), attachments=(), **fields):
        record = create_record(self.end_frame, channels, **fields)
        maps = tuple(self.awaited.pop(frame) for frame in sorted(recovered))
        self.maps |= {item.frame: item for item in maps}
        (self.awaited if is_outage else self.maps)[record.frame] = record
        if is_outage:
            record = create_record(record.frame, status=Status.INSUFFICIENT)
        ranges = convert_to_ranges(sum(1 << frame - FIRST_FRAME for frame in self.awaited))
        ranges = tuple((FIRST_FRAME + first, FIRST_FRAME + last + 1) for first, last in ranges)
        self.append_record(
            replace(record, attachments=tuple(attachments), recovered=maps, unrecovered=ranges)
        )


class Scenario:
    """Random bursts, outages, licence tables and actions, with a client that polls meanwhile."""

    def __init__(self, seed, directory):
        self.generator = generator = random.Random(seed)
        self.has_stalls, self.has_gaps = seed % 2 == 1, seed % 4 >= 2
        self.log, self.directory = RecoveringLog(), directory
        self.licensed, self.alerts, self.incident_ids, self.notes = {}, [], set(), {}
        rates = {channel: generator.choices([0.005, 0.03, 0.3], k=2) for channel in CHANNELS}
        active, licensed, postponed, is_outage = set(), set(), {}, False
        for frame in range(FIRST_FRAME + 1, FIRST_FRAME + FRAME_COUNT):
            is_ending = frame > FIRST_FRAME + FRAME_COUNT - 150
            active ^= {item for item in CHANNELS if self.draw(rates[item][item in active])}
            is_outage = not is_ending and is_outage != self.draw(0.02)
            if is_outage and self.has_stalls and self.draw(0.04):
                end_frame = frame + generator.choice([1, 1, 30])
                postponed |= dict.fromkeys(
                    range(frame, end_frame), frame + generator.randrange(500)
                )
            ready = [
                item for item in self.log.awaited if is_ending or postponed.get(item, 0) < frame
            ]
            recovered, attachments = [ready.pop(0)] if ready and frame % 10 == 0 else [], []
            rate = 0.9 if is_ending else 0.3 * (seed % 3) if is_outage else 0.7
            while ready and self.draw(rate):
                recovered.append(ready.pop(generator.randrange(min(len(ready), 5))))
                if self.has_gaps and self.draw(0.05):
                    del self.log.awaited[recovered.pop()]
            if self.draw(0.005):
                licensed = set(generator.sample(CHANNELS, 2))
                table = [api.Licence("", "", 1e6 * (100 + n), 1e6 * (101 + n)) for n in licensed]
                attachments.append(encode_attachment(licences=table))
            if self.draw(0.02):
                attachments += self.poll_gateway()
            self.licensed[frame] = licensed
            self.log.add_frame(active, is_outage, recovered, attachments=attachments)
        assert not self.log.awaited
        self.reader = build_index(self.log, directory)

    def draw(self, probability):
        return self.generator.random() < probability

    def poll_gateway(self):
        reader = build_index(self.log, self.directory)
        previous, self.alerts = self.alerts, list_alerts(reader)
        assert self.alerts[: len(previous)] == previous
        self.incident_ids |= {item["id"] for item in list_incidents(reader)}
        if not self.incident_ids:
            return []
        incident_id, note = self.generator.choice(sorted(self.incident_ids)), str(len(self.notes))
        self.notes[note] = incident_id
        name = self.generator.choice(["acknowledge", "annotate", "suppress", "reopen"])
        duration_s = self.generator.choice([None, 10]) if name == "suppress" else None
        action = api.IncidentAction(name, note, duration_s)
        return [encode_attachment(incident_action=(incident_id, action))]

    def recompute_incidents(self, channel):
        """Return the channel's incidents as lists of violations, each a list of listed frames."""
        incidents, is_open, hold_end_frame = [], False, 0
        for frame, licensed in self.licensed.items():
            record = self.log.maps.get(frame)
            if channel in licensed or (record and channel not in record.channels):
                is_open = False
            elif record:
                if not is_open:
                    incidents += [[]] * (frame >= hold_end_frame)
                    incidents[-1].append([])
                incidents[-1][-1].append(frame)
                is_open = True
            if is_open:
                hold_end_frame = frame + 1 + HOLD_FRAMES
        return incidents


@pytest.mark.parametrize("seed", range(24))
def test_alerts_and_incidents_agree_with_the_final_maps(tmp_path_factory, seed):
    scenario = Scenario(seed, tmp_path_factory.mktemp("index"))
    reader, log = scenario.reader, scenario.log
    alerts, incidents = list_alerts(reader), list_incidents(reader)
    assert alerts[: len(scenario.alerts)] == scenario.alerts
    assert len({item["id"] for item in alerts}) == len(alerts)
    for channel in CHANNELS:
        expected = scenario.recompute_incidents(channel)
        violations = [frames for incident in expected for frames in incident]
        found = [item for item in alerts if channel in item["unlicensed_channels"]]
        found.sort(key=lambda item: item["frame"])
        assert len(found) == len(violations), channel
        for alert, frames in zip(found, violations, strict=True):
            is_exact = alert["recovered"] and not scenario.has_stalls
            assert alert["frame"] in (frames[:1] if is_exact else frames)
        fields = "start_frame", "end_frame", "alert_count", "active_frame_count"
        assert channel in ADJACENT_CHANNELS or [
            [item[name] for name in fields]
            for item in incidents
            if item["first_channel"] == channel
        ] == [[item[0][0], item[-1][-1] + 1, len(item), sum(map(len, item))] for item in expected]

    for item in incidents:
        channels = set(range(item["first_channel"], item["last_channel"] + 1))
        maps = filter(None, map(log.maps.get, range(item["start_frame"], item["end_frame"])))
        assert item["active_frame_count"] <= sum(bool(channels & {*each.channels}) for each in maps)

    by_id = {name: find_incident(reader, name, log.end_frame) for name in scenario.incident_ids}
    for note, incident_id in scenario.notes.items():
        assert note in [action.note for action in by_id[incident_id].actions]
    saved_notes = Counter(action["note"] for item in incidents for action in item["actions"])
    assert saved_notes == Counter(list(scenario.notes))
    rebuilt = build_index(log, tmp_path_factory.mktemp("rebuilt"), seed)
    assert (list_alerts(rebuilt), list_incidents(rebuilt)) == (alerts, incidents)


@pytest.mark.parametrize("seed", range(6))
def test_pages_list_each_incident_once_while_the_log_grows(tmp_path_factory, seed):
    """Pages alternate between two gateways, whose batches differ."""
    scenario, generator = Scenario(seed, tmp_path_factory.mktemp("index")), random.Random(seed)
    log = MemoryLog(scenario.log.configuration)
    directories = [tmp_path_factory.mktemp("index") for _ in range(2)]
    records, lists = iter(scenario.log.records), []
    for number in range(FRAME_COUNT // 10):
        for record in islice(records, 10):
            log.append_record(record)
        reader = build_index(log, directories[number % 2], number)
        sort = generator.choice(get_args(api.IncidentSort))
        query = IncidentQuery(
            range(FIRST_FRAME, log.end_frame), range(64), STATES, sort=sort, limit=3
        )
        query = dataclasses.replace(query, is_descending=generator.random() < 0.5)
        current_ids = {item["id"] for item in list_incidents(reader)}
        unfinished, lists = [*lists, (query, current_ids, [])], []
        for query, initial_ids, ids in unfinished:
            page = json.loads(read_incidents(reader, query))
            ids += [item["id"] for item in page["incidents"]]
            if cursor := page["next_cursor"]:
                lists.append((dataclasses.replace(query, cursor=cursor), initial_ids, ids))
            else:
                assert len(ids) == len(set(ids))
                assert initial_ids & current_ids <= set(ids) <= initial_ids
