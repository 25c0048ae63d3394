"""Operators' commands, and bad peers, against a running cluster."""

import itertools
import json
import re
import socket
from contextlib import suppress
from random import Random

import pytest

from spectrum_watch.configuration import Cluster, NodeId, Role
from tests.live_cluster import (
    RECEIVER_COUNT,
    run_command,
    start_command,
    stop_command,
)
from tests.peers import Peer, get_address, run_node


def read_pids(cluster):
    return [cluster.get_pid_path(node).read_text() for node in cluster.configuration.list_nodes()]


def test_status_describes_the_cluster(live_cluster):
    text = run_command("status", "-C", live_cluster.directory).stdout
    assert "40 of 40 connected; a map needs 24" in text
    assert len(re.findall(r"^Coordinator \d +(active|standby)", text, re.MULTILINE)) == 3
    report = json.loads(run_command("status", "--url", live_cluster.urls[1], "--json").stdout)
    assert report["gateway"] == 1
    nodes = "coordinator 0-2; gateway 0-1; holder 0-4; receiver 0-39"
    assert re.search(rf"Version \S+ aggregator \S+; {nodes}", " ".join(text.split()))
    assert report["first_frame"] <= report["last_saved_frame"]


def test_watch_prints_consecutive_maps_from_the_past_into_the_future(live_cluster):
    frame = live_cluster.subscriber.get_status().last_saved_frame
    options = "-C", live_cluster.directory, "--from-frame", frame, "--count", 60, "--json"
    maps = map(json.loads, run_command("watch", *options).stdout.splitlines())
    expected = live_cluster.subscriber.get_maps(frame, frame + 60)
    assert [(item["frame"], item["hash"]) for item in maps] == [(m.frame, m.hash) for m in expected]


def test_explain_lists_a_new_frame_stages_and_metrics_count_them(live_cluster):
    frame = next(live_cluster.subscriber.stream_maps()).frame
    trace = live_cluster.subscriber.get_trace(frame)
    assert {"measurement", "verification", "save", "delivery"} <= {s.stage for s in trace.spans}
    text = " ".join(run_command("explain", frame, "-C", live_cluster.directory).stdout.split())
    assert f"The map of frame {frame} reached this gateway" in text and "The largest part" in text
    metrics = live_cluster.subscriber.open_response("GET", "/metrics", stream=False).text
    assert re.search(r'frame_stage_seconds_bucket{le="\+Inf",stage="save"} [1-9]', metrics)


def test_verify_compares_saved_maps_with_the_reference(live_cluster):
    report = json.loads(
        run_command("verify", live_cluster.directory, "--sample", 40, "--json").stdout
    )
    assert report["agreement"]["sample_count"] > 0
    assert report["agreement"]["match_rate_over_contributors"] >= 0.95


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["node", "{}", "holder-5"], "no holder-5"),
        (["node", "{}", "radio-0"], "is not ROLE-ID"),
        (["up", "{}/missing"], "`spectrum-watch init` writes it"),
        (["simulate", "{}", "--scenario", "unknown"], "unknown scenario"),
        (["simulate", "{}", "--duration", "nan"], "--duration must be"),
        (["explain", "1", "-C", "{}"], "frame 1 has no trace: the log starts at frame"),
        (["explain", str(2**47), "-C", "{}"], "it is not saved yet"),
        (["status"], "name a cluster"),
    ],
)
def test_bad_arguments_give_one_line_with_the_cause(live_cluster, arguments, cause):
    result = run_command(*(item.format(live_cluster.directory) for item in arguments), check=False)
    assert result.returncode == 2
    assert cause in result.stderr
    assert len(result.stderr.splitlines()) == 1


def test_garbage_stops_no_node(live_cluster):
    cluster, random = live_cluster.cluster, Random(0)
    pids = read_pids(cluster)
    for node in cluster.configuration.list_nodes(*set(Role) - {Role.SOLVER}):  # It has no port.
        with socket.create_connection(get_address(cluster, node)) as connection:
            connection.sendall(random.randbytes(500))
    for role, sender in itertools.product((Role.AGGREGATOR, Role.HOLDER, Role.COORDINATOR), Role):
        with Peer.connect(cluster, NodeId(role, 0)) as peer, suppress(ConnectionError):
            peer.send_hello(NodeId(sender, 99))
            peer.connection.sendall(b"\0\0\0\x09" + random.randbytes(9))
            while peer.read_body() is not None:
                pass
    # A restart would take one second, which is 25 frames.
    assert list(itertools.islice(live_cluster.subscriber.stream_maps(), 50))[-1].status == "ok"
    assert read_pids(cluster) == pids


def test_new_receiver_joins_while_maps_are_published(live_cluster):
    """Follows docs/deployment.md. It changes the roster, so it is the last test of this file."""
    directory, number = live_cluster.directory, RECEIVER_COUNT
    run_command("provision", directory, "--host", "localhost", "--region", "annex")
    cluster = Cluster.load(directory)
    with run_node(cluster, NodeId(Role.RECEIVER, number)):
        radio = start_command("simulate", directory, "--host", "localhost")
        try:
            change = json.loads(
                run_command("roster", "add", number, "-C", directory, "--json").stdout
            )
            live_cluster.wait_for_contributors(RECEIVER_COUNT + 1)
        finally:
            stop_command(radio)
    before, after = live_cluster.subscriber.get_maps(change["frame"] - 1, change["frame"] + 1)
    assert (before.status, after.status) == ("ok", "ok")
    for item, highest_id in ((before, number - 1), (after, number)):
        assert (
            max(ranges[-1][1] for ranges in (item.contributors, *item.excluded.values()))
            == highest_id
        )
    assert live_cluster.subscriber.get_fleet().receivers[number].region == "annex"
