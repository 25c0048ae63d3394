"""docs/retention.md, on a running cluster with TLS."""

import json
import os
import shutil
import signal
from contextlib import closing

import pytest

from spectrum_watch import api
from spectrum_watch.cli.retention import parse_retention
from spectrum_watch.client.subscriber import RequestRefusedError, Subscriber
from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.errors import InputError
from spectrum_watch.holder.store import DATABASE_NAME, SqliteStore, get_genesis
from tests.live_cluster import LiveCluster, run_command, wait_until

FRAME_COUNT = 1900
"""76 s. A cut keeps 375 frames and up to 999 more by the clock's phase, and must still pass the
first block of 512 records."""


@pytest.mark.parametrize(
    ("text", "days"), [("13months", 403), ("1 Year", 366), ("400d", 400), ("36h", 1.5)]
)
def test_durations_never_round_down(text, days):
    assert parse_retention(text) == days * 86_400


@pytest.mark.parametrize("text", ["13m", "13", "0d", "5s", "-1d", "1000years", "1.2.3d", ""])
def test_ambiguous_or_extreme_duration_is_refused(text):
    with pytest.raises(InputError):
        parse_retention(text)


def kill_node(cluster, node, *, is_wiped=False):
    """The supervisor restarts it."""
    pid = int(cluster.get_pid_path(node).read_text())
    os.kill(pid, signal.SIGSTOP)
    if is_wiped:
        directory = cluster.get_data_directory(node)
        shutil.move(directory, directory.with_name(f"wiped-{node}-{pid}"))
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: cluster.get_pid_path(node).read_text().strip() not in ("", str(pid)))


def connect_gateway(cluster, number):
    url, token = cluster.get_api_urls()[number], cluster.read_token("read")
    return Subscriber([url], token=token, authority_path=cluster.authority_path)


def read_first_position(cluster, number):
    path = cluster.get_data_directory(NodeId(Role.HOLDER, number)) / DATABASE_NAME
    with closing(SqliteStore(path, get_genesis(cluster.configuration), read_only=True)) as store:
        return store.load()[0].first


def test_truncation_keeps_the_state_and_every_map_in_the_archive(tmp_path):
    archive, licences = tmp_path / "archive", tmp_path / "licences.csv"
    licences.write_text("id,holder,low_hz,high_hz\nL1,Port,0,100000000\n")
    with LiveCluster(tmp_path / "cluster", "--tls") as live:
        cluster, subscriber, options = live.cluster, live.subscriber, ("-C", live.directory)
        run_command("licences", "load", licences, *options)
        run_command("roster", "retire", 39, *options)
        run_command("quiet-level", "set", 20, *options)
        incident = wait_until(
            lambda: (
                subscriber.get_object("/v1/incidents", api.IncidentPage, {"order": "asc"}).incidents
            )
        )[0]
        run_command("incidents", "acknowledge", incident.id, "--note", "visited", *options)
        first_frame = cluster.configuration.first_frame
        frame = subscriber.get_end_frame() + FRAME_COUNT
        maps = subscriber.get_maps(first_frame, frame + 10)
        run_command("quiet-level", "set", 21, *options)  # A new table frees the old one's record.
        edges = "--from", f"frame:{frame - 1100}", "--to", f"frame:{frame - 1000}"
        run_command("export", tmp_path / "before.evidence.jsonl", *edges, *options)
        truncate = "truncate", "--archive", archive, *options, "--before-frame"
        assert "after the latest map" in run_command(*truncate, frame + 10**6, check=False).stderr
        assert (
            "archive_directory"
            in run_command("retention", "set", "1d", *options, check=False).stderr
        )

        run_command(*truncate, frame)
        assert "Nothing to remove" in run_command(*truncate, frame).stdout
        run_command("retention", "verify", archive, *options)
        run_command("verify", tmp_path / "before.evidence.jsonl", *options)
        with pytest.raises(RequestRefusedError) as refusal:
            subscriber.get_maps(frame - 1, frame + 1)
        assert json.loads(refusal.value.body)["oldest_frame"] == frame
        wait_until(lambda: all(read_first_position(cluster, number) for number in range(5)))

        path = live.directory / "cluster.toml"
        path.write_text(f"archive_directory = {json.dumps(str(archive))}\n{path.read_text()}")
        for node in NodeId(Role.HOLDER, 0), NodeId(Role.GATEWAY, 0):
            kill_node(cluster, node, is_wiped=True)
        kill_node(
            cluster, NodeId(Role.COORDINATOR, subscriber.get_status().active_coordinator or 0)
        )
        with connect_gateway(cluster, 0) as client:
            wait_until(lambda: client.get_status().holders[0].state == "serving")
            assert client.get_maps(first_frame, frame + 10) == maps
            assert next(client.stream_maps(frame - 900)) == maps[-910]
            found = client.get_object(f"/v1/incidents/{incident.id}", api.Incident)
            assert (found.state, found.actions[0].note) == ("acknowledged", "visited")
            assert client.get_object("/v1/licences", api.LicenceList).licences[0].id == "L1"
            assert client.get_status().roster_size == 39
            assert (
                client.get_object("/v1/occupancy", api.OccupancyReport).interval.from_frame == frame
            )
        assert read_first_position(cluster, 0) == read_first_position(cluster, 1)
        for name, selection in ("after", edges), ("incident", ("--incident", incident.id)):
            run_command("export", tmp_path / f"{name}.evidence.jsonl", *selection, *options)
            verdict = run_command("verify", tmp_path / f"{name}.evidence.jsonl", *options).stdout
            assert "It is authentic" in verdict
        run_command("backup", live.directory, tmp_path / "maps.backup")

        run_command("retention", "set", "1min", *options)
        wait_until(lambda: subscriber.get_status().oldest_frame > frame)
        run_command("retention", "set", "forever", *options)
        run_command("retention", "verify", archive, *options)
        assert "keep maps for 60 s" in run_command("roster", "log", *options).stdout
