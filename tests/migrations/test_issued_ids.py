"""Logs of earlier releases keep their alerts, incident ids, actions and the webhook's position.

`served_by_0_6_0.msgpack.zst` has what release 0.6.0 served for the backups of `stored_formats`, and
for logs of its own tests. A log's name starts with the version of its tests' attachments. Never
regenerate the file: it stands for what clients already hold.
"""

import shutil
from collections import Counter
from pathlib import Path

import msgspec
import pytest
import zstandard
from msgspec.structs import replace

from spectrum_watch import api
from spectrum_watch.configuration import Cluster, Configuration
from spectrum_watch.formats.sites import describe_sites
from spectrum_watch.gateway.history import indexer
from spectrum_watch.gateway.history.blocks import format_key
from spectrum_watch.gateway.history.changes import (
    Attachment,
    encode_attachment,
    iterate_attachments,
)
from spectrum_watch.gateway.history.database import compress, open_writer
from spectrum_watch.gateway.history.incidents import find_incident, list_undelivered
from spectrum_watch.migrations.gateway_index import MIGRATION
from spectrum_watch.migrations.issued_ids.migration import FILE_NAME, read_facts
from spectrum_watch.protocol.records import Status, decode_record, extend_hash
from tests.gateway.mock_cluster import MemoryLog, MockCluster, create_configuration, create_record
from tests.gateway.test_history import build_index, create_reader
from tests.gateway.test_http import ADMIN, create_client, get_when_available
from tests.gateway.test_licence_areas import LOCAL, add_window
from tests.gateway.test_origins import LICENSED_SITE, OTHER_SITE, locate_receivers
from tests.gateway.test_recovery_order import list_alerts, list_incidents
from tests.live_cluster import run_command
from tests.stored_formats.test_samples import read_log

DIRECTORY = Path(__file__).parent
SERVED = msgspec.msgpack.decode(
    zstandard.decompress((DIRECTORY / "served_by_0_6_0.msgpack.zst").read_bytes())
)
RANDOM_LOG = "v{}-alerts_and_incidents_agree_with_the_final_maps-5-0"


def create_log(configuration, encoded):
    """Keep the bytes, since an old record can be shorter than today's encoding of it."""
    log = MemoryLog(configuration)
    log.encoded, log.records = list(encoded), list(map(decode_record, encoded))
    for data in encoded:
        log.hashes.append(extend_hash(log.hashes[-1], data))
    log.end_frame = log.records[-1].end_frame
    return log


def load_log(name, record_count=None):
    served = SERVED["logs"][name]
    configuration = msgspec.convert(served["configuration"], Configuration)
    return create_log(configuration, served["records"][:record_count]), served


def append_attachment(log, attachment):
    last = log.records[-1]
    log.append(last.channels, attachments=[attachment], unrecovered=last.unrecovered)


def encode_old_attachment(version, **fields):
    return compress(msgspec.msgpack.encode(Attachment(version, "".join(fields).encode(), **fields)))


def select_fields(item, expected):
    return {name: item[name] for name in expected}


def check_upgrade(log, served, directory):
    """Check the index before and after this release's first attachment. Return the id mapping."""
    for is_upgraded in False, True:
        if is_upgraded:
            append_attachment(log, encode_attachment())
        reader = build_index(log, directory, seed=1, migration=MIGRATION)
        assert (directory / FILE_NAME).exists() != is_upgraded
        alerts = list_alerts(reader)
        alerts = [
            item for item in alerts if not is_upgraded or item["log_frame"] < log.end_frame - 1
        ]
        assert len(alerts) == len(served["alerts"])
        assert list(map(select_fields, alerts, served["alerts"])) == served["alerts"]
        incidents = {item["id"]: item for item in list_incidents(reader, channels=range(4096))}
        new_ids = {}
        for incident_id, target_id in served["targets"].items():
            new_ids[incident_id] = find_incident(reader, incident_id, log.end_frame).id
            if incident_id == target_id:
                old, new = served["incidents"][target_id], incidents[new_ids[incident_id]]
                assert new["start_frame"] < old["end_frame"] > old["start_frame"] < new["end_frame"]
                assert new["first_channel"] <= old["last_channel"]
                assert old["first_channel"] <= new["last_channel"]
        assert count_actions(incidents) == count_actions(add_durations(log, served["incidents"]))
    return new_ids


def add_durations(log, incidents):
    """Give the served actions their `duration_s` from the log. Earlier releases omitted it."""
    durations = {
        (record.frame, action.action, action.note): {"duration_s": action.duration_s}
        for record in log.records
        for _, attachment in iterate_attachments(record)
        for _, action in filter(None, [attachment.incident_action])
        if action.duration_s
    }
    return {
        key: item
        | {
            "actions": [
                each | durations.get((each["frame"], each["action"], each["note"]), {})
                for each in item["actions"]
            ]
        }
        for key, item in incidents.items()
    }


def count_actions(incidents):
    return Counter(str(action) for item in incidents.values() for action in item["actions"])


@pytest.mark.parametrize("name", SERVED["logs"])
def test_log_keeps_its_alerts_ids_and_actions(tmp_path, name):
    """Where the earlier rules split what the maps join, the ids name one incident."""
    log, served = load_log(name)
    new_ids = check_upgrade(log, served, tmp_path)
    reader = create_reader(log, tmp_path)
    if {item["id"] for item in list_incidents(reader)} == served["incidents"].keys():
        assert {new_ids[item] for item in served["incidents"]} == served["incidents"].keys()
        found = {item["id"]: (item["state"], item["actions"]) for item in list_incidents(reader)}
        assert found == {
            key: (item["state"], item["actions"])
            for key, item in add_durations(log, served["incidents"]).items()
        }
        queue = [[list(key), item.id] for key, item in list_undelivered(reader, (0, 0), 1000)]
        assert queue == served["queue"]
    else:
        assert name.startswith("v1-") or "-3-0" in name or "last_slot" in name


@pytest.mark.parametrize("name", SERVED["samples"])
def test_backup_keeps_its_alerts_and_incidents(tmp_path, name):
    sample = DIRECTORY.parent / "stored_formats" / name
    cluster, served = (
        Cluster.load(shutil.copytree(sample, tmp_path / "old")),
        SERVED["samples"][name],
    )
    run_command("restore", cluster.directory, cluster.directory / "maps.backup", "--holder", 1)
    log = create_log(cluster.configuration, read_log(cluster, 1))
    check_upgrade(log, served, tmp_path)
    (incident,) = list_incidents(create_reader(log, tmp_path), channels=range(4096))
    expected = served["incidents"][incident["id"]]
    assert select_fields(incident, expected) | {"end_frame": 0} == expected | {"end_frame": 0}


@pytest.mark.parametrize("version", range(2, 6))
def test_webhook_continues_at_its_position(tmp_path, version):
    log, served = load_log(RANDOM_LOG.format(version))
    delivered_count = len(served["queue"]) // 2
    key = served["queue"][delivered_count - 1][0]
    append_attachment(log, encode_old_attachment(version, delivered_incident_id=format_key(key)))
    append_attachment(log, encode_attachment())
    log.append([40])
    reader = build_index(log, tmp_path, migration=MIGRATION)
    expected = [item[1] for item in served["queue"][delivered_count:]] + [f"{log.end_frame - 1}-40"]
    assert [item.id for _, item in list_undelivered(reader, (0, 0), 1000)] == expected


@pytest.mark.parametrize("version", [2, 5])
def test_upgrade_during_a_recovery_repeats_and_misses_no_alert(tmp_path_factory, version):
    complete, served = load_log(RANDOM_LOG.format(version))
    indexes = [index for index, item in enumerate(complete.records) if item.unrecovered]
    for index in indexes[:: len(indexes) // 5]:
        log, _ = load_log(RANDOM_LOG.format(version), index)
        record = complete.records[index]
        log.append_record(replace(record, attachments=(*record.attachments, encode_attachment())))
        for record in complete.records[index + 1 :]:
            log.append_record(record)
        alerts = list_alerts(build_index(log, tmp_path_factory.mktemp("index"), 1, MIGRATION))
        assert Counter(channel for item in alerts for channel in item["unlicensed_channels"]) == (
            Counter(channel for item in served["alerts"] for channel in item["unlicensed_channels"])
        )


@pytest.mark.parametrize("site", [LICENSED_SITE, OTHER_SITE], ids=["no_alert", "earlier_alert"])
def test_action_of_release_0_2_0_survives_other_sites(tmp_path, site):
    """That release's sites gave the first alert in the second report. The log's sites do not."""
    log = MemoryLog(locate_receivers(create_configuration()))
    log.append(attachments=[encode_old_attachment(1, licences=[LOCAL])])
    for _ in range(2):
        add_window(log, range(100), [(0, 100)], site)
    incident_id = f"{log.end_frame - 1}-5"
    action = incident_id, api.IncidentAction("acknowledge")
    log.append(attachments=[encode_old_attachment(1, incident_action=action)])
    log.append(
        attachments=[encode_attachment(site_seed=describe_sites(log.configuration.receivers))]
    )
    reader = build_index(log, tmp_path, migration=MIGRATION)
    assert [item["state"] for item in list_incidents(reader)] == ["acknowledged"]
    assert find_incident(reader, incident_id, log.end_frame).state == "acknowledged"
    assert list_alerts(reader)[-1]["id"] == incident_id


def test_call_that_widens_while_it_may_be_a_hop_keeps_its_id(tmp_path):
    log = MemoryLog(create_configuration())
    log.append(attachments=[encode_old_attachment(5, licences=[])])
    frame = log.end_frame + 21
    for offset in range(150):
        call = [] if offset < 21 or offset % 3 else [50] if offset == 21 else [49, 50]
        log.append([offset % 20 * 2, *call])
    reader = build_index(log, tmp_path, migration=MIGRATION)
    incident = find_incident(reader, f"{frame}-50", log.end_frame)
    assert (incident.id, incident.first_channel, incident.last_channel) == (f"{frame}-50", 49, 50)


def test_gateway_serves_the_ids_of_release_0_2_0(tmp_path):
    """That release numbered an alert by its recovered map."""
    with MockCluster(tmp_path) as mock, create_client(mock.urls[0]) as client:
        mock.log.append(attachments=[encode_old_attachment(1, licences=[])])
        outage = mock.log.append(status=Status.INSUFFICIENT)
        frame = mock.log.append(recovered=(create_record(outage.frame, [20]),)).frame
        mock.start_gateways(0)
        path = f"/v1/incidents/{frame}-100020"
        assert get_when_available(client, path)["id"] == f"{frame}-100020"
        response = client.post(f"{path}/actions", json={"action": "acknowledge"}, headers=ADMIN)
        assert response.json()["state"] == "acknowledged"
        assert [item["id"] for item in client.get("/v1/alerts").json()["alerts"]] == [
            f"{frame}-100020"
        ]


@pytest.mark.parametrize("loses_file", [False, True])
def test_interrupted_migration_gives_the_same_index(tmp_path_factory, loses_file):
    """The migration's file commits a batch that the index then lacks, or is itself lost."""
    log, _ = load_log(RANDOM_LOG.format(5))
    expected = build_index(log, tmp_path_factory.mktemp("expected"), migration=MIGRATION)
    reader = create_reader(log, directory := tmp_path_factory.mktemp("interrupted"))

    def fail_after_commit(*arguments):
        read_facts(*arguments)
        raise OSError("disk full")

    failing = MIGRATION._replace(read_facts=fail_after_commit)
    with open_writer(directory) as database:
        position = indexer.load_position(reader, database)
        while (frame := position.end_frame) < log.end_frame:
            end_frame = min(frame + 200, log.end_frame)
            with pytest.raises(OSError, match="disk full"):
                indexer.index_batch(reader, database, position, end_frame, failing)
            if loses_file:
                (directory / FILE_NAME).write_bytes(b"damaged" * 1000)
            end_frame = min(frame + 150, log.end_frame)
            position = indexer.index_batch(reader, database, position, end_frame, MIGRATION)
    assert list_alerts(reader) == list_alerts(expected)
    assert list_incidents(reader) == list_incidents(expected)
