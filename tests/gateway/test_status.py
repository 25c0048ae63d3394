import asyncio
import socket
import time
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from spectrum_watch.cluster import authority, certificates
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.gateway.certificate_expiry import list_certificate_problems
from spectrum_watch.gateway.gateway import Gateway
from spectrum_watch.gateway.listener import Listener
from spectrum_watch.gateway.problems import (
    describe_first_frame,
    describe_latency,
    describe_receiver_problems,
)
from spectrum_watch.gateway.status import build_status, estimate_growth
from spectrum_watch.protocol.control import CoordinatorStatus
from spectrum_watch.protocol.reads import EndReport, HolderStatus, Segment
from spectrum_watch.protocol.records import MapRecord, Status, compute_genesis_hash, encode_record
from spectrum_watch.transport import sockets
from tests.peers import create_tiny_cluster, is_listening

GATEWAY = NodeId(Role.GATEWAY, 0)


@pytest.mark.parametrize("sample_count", [12, 30, 360])
@pytest.mark.parametrize("step_time_s", [5, 55, 105])
def test_disk_forecast_ignores_a_single_step(sample_count, step_time_s):
    """The file grows by 39 kB blocks, and once by a write-ahead log or a licence table."""
    samples = [
        (time_s, int(time_s / 5.12) * 39_000 + 1_500_000 * (time_s > step_time_s))
        for time_s in range(0, 10 * sample_count, 10)
    ]
    assert estimate_growth(samples) == pytest.approx(39_000 / 5.12, rel=0.05)


def test_disk_forecast_needs_two_minutes():
    assert estimate_growth([(0, 4096), (10, 1_500_000), (20, 1_600_000)]) == 0


def test_receiver_problems_are_named_in_few_lines():
    problems = dict.fromkeys(range(800), "no space") | {800 + n: f"spur {n}" for n in range(20)}
    first, second, *_, last = describe_receiver_problems(problems)
    assert first.endswith("receiver-6, receiver-7 and 792 more: no space")
    assert second == "receiver-800: spur 0"
    assert last == "13 more receivers report a problem; see /v1/fleet"


@pytest.mark.parametrize("tls", [False, True])
def test_certificate_expiry_is_reported_in_advance(tmp_path, tls):
    cluster = create_tiny_cluster(tmp_path, tls=tls)
    for days, expected in (750, []), (770, ["gateway-0"]), (3600, ["gateway-0", "authority"]):
        problems = list_certificate_problems(cluster, GATEWAY, time.time() + days * 86_400)
        assert [text.partition(":")[0] for text in problems] == expected
        assert all("certify" in text for text in problems)


def test_status_reports_the_signing_certificate_without_tls(tmp_path, monkeypatch):
    gateway = Gateway(create_tiny_cluster(tmp_path), GATEWAY)
    unix_time = time.time() + 770 * 86_400
    monkeypatch.setattr(time, "time", lambda: unix_time)
    assert any("certificate expires" in text for text in build_status(gateway, 0).problems)


def test_served_certificate_is_reported_after_its_file_is_renewed(tmp_path, monkeypatch):
    cluster = create_tiny_cluster(tmp_path, tls=True)
    with Listener(cluster, GATEWAY):
        monkeypatch.setattr(certificates, "GATEWAY_VALIDITY", authority.VALIDITY)
        certificates.issue_certificates(cluster, [GATEWAY])
        assert list_certificate_problems(cluster, GATEWAY, time.time() + 770 * 86_400)


def test_gateway_listens_on_every_address_of_its_name(tmp_path, monkeypatch):
    cluster = create_tiny_cluster(tmp_path)
    port = cluster.configuration.get_endpoint(GATEWAY).port
    addresses = [(socket.AF_INET, (host, port)) for host in ("127.0.0.1", "127.0.0.2")]
    monkeypatch.setattr(sockets, "resolve_endpoint", lambda _: addresses)
    with Listener(cluster, GATEWAY):
        assert all(is_listening(address) for _, address in addresses)


def test_lagging_holder_is_not_shown_as_serving(tmp_path):
    gateway = Gateway(create_tiny_cluster(tmp_path), GATEWAY)
    follower = gateway.log.follower
    message = HolderStatus(False, follower.saved_end_frame, 0, 0, None, {})
    follower.handle_message(NodeId(Role.HOLDER, 0), message, 0)
    assert build_status(gateway, 0).holders[0].state == "serving"
    follower.saved_end_frame += 790
    status = build_status(gateway, 0)
    assert status.holders[0].state == "recovering"
    assert any("behind the log" in problem for problem in status.problems)


@pytest.mark.parametrize(("query_time", "is_reported"), [(6.9, False), (9.9, True)])
def test_late_clock_is_reported_only_after_a_recently_answered_query(
    tmp_path, query_time, is_reported
):
    gateway, holder = Gateway(create_tiny_cluster(tmp_path), GATEWAY), NodeId(Role.HOLDER, 0)
    follower = gateway.log.follower
    follower.handle_message(holder, EndReport(query_time, 0, True), 10)
    message = HolderStatus(False, 0, 0, 0, None, {}, unix_time=time.time() - 3)
    follower.handle_message(holder, message, 10)
    # A later answer does not bound when this status was created.
    follower.handle_message(holder, EndReport(10, 0, True), 10)
    with patch("time.time", return_value=message.unix_time + 3):
        problems = build_status(gateway, 10).problems
    assert any("its clock is 3 s behind" in text for text in problems) == is_reported


def test_receivers_outside_the_roster_do_not_count_as_connected(tmp_path):
    gateway = Gateway(create_tiny_cluster(tmp_path), GATEWAY)
    message = CoordinatorStatus(True, [], ((1, 999),), (), {}, {})
    gateway.log.follower.handle_message(NodeId(Role.COORDINATOR, 0), message, 0)
    status = build_status(gateway, 0)
    assert status.connected_receiver_count == status.roster_size - 1


def test_disconnected_receivers_are_a_problem_once_a_coordinator_reports(tmp_path):
    gateway = Gateway(create_tiny_cluster(tmp_path), GATEWAY)
    assert not any("not connected" in text for text in build_status(gateway, 0).problems)
    message = CoordinatorStatus(True, [], ((1, 999),), (), {}, {})
    gateway.log.follower.handle_message(NodeId(Role.COORDINATOR, 0), message, 0)
    assert "receiver-0: not connected" in build_status(gateway, 0).problems


def test_latest_frame_and_recovery_count_are_from_one_record(tmp_path):
    cluster = create_tiny_cluster(tmp_path)
    gateway, frame = Gateway(cluster, GATEWAY), cluster.configuration.first_frame
    follower, holder = gateway.log.follower, NodeId(Role.HOLDER, 0)
    record = encode_record(MapRecord(frame, 1, Status.OK, ((0, 0),), ()))
    genesis_hash = compute_genesis_hash(cluster.configuration)
    follower.handle_message(holder, Segment(0, genesis_hash, [record]), 0)
    assert asyncio.run(gateway.log.wait_for_tail())
    follower.handle_message(holder, HolderStatus(False, frame + 500, 0, 0, None, {}), 0)
    assert build_status(gateway, 0).last_saved_frame == frame
    assert not asyncio.run(gateway.log.wait_for_tail())


@pytest.mark.parametrize(("received_at", "state"), [(0, "unreachable"), (1.5, "recovering")])
def test_holder_in_a_slow_write_is_not_unreachable(tmp_path, received_at, state):
    gateway, holder = Gateway(create_tiny_cluster(tmp_path), GATEWAY), NodeId(Role.HOLDER, 0)
    gateway.log.follower.handle_message(holder, HolderStatus(False, 0, 0, 0, None, {}), 0)
    gateway.log._server.peers[holder] = SimpleNamespace(received_at=received_at)
    status = build_status(gateway, 1.9)
    assert status.holders[0].state == state
    assert any("check its disk" in text for text in status.problems) == bool(received_at)


def test_first_frame_in_the_future_is_reported(tmp_path):
    configuration = create_tiny_cluster(tmp_path).configuration
    assert describe_first_frame(configuration, time.time()) is None
    assert "wrong clock" in describe_first_frame(configuration, time.time() - 3600)


@pytest.mark.parametrize(("late_count", "is_reported"), [(9, False), (10, True), (1000, True)])
def test_p99_over_the_latency_budget_is_a_problem(tmp_path, late_count, is_reported):
    gateway = Gateway(create_tiny_cluster(tmp_path), GATEWAY)
    gateway.log.latencies_ms.extend([2900] * late_count + [200] * (1000 - late_count))
    problems = build_status(gateway, 0).problems
    assert any("budget of 200 ms: p99 is 2,900 ms" in text for text in problems) == is_reported
    gateway.log.latencies_ms.extend([200] * 1000)
    assert not any("budget" in text for text in build_status(gateway, 0).problems)


@pytest.mark.parametrize(("delay_s", "is_reported"), [(0.19, False), (0.21, True), (1.4, True)])
def test_overdue_map_is_a_problem_before_it_has_a_latency(tmp_path, delay_s, is_reported):
    cluster = create_tiny_cluster(tmp_path)
    configuration, status = cluster.configuration, build_status(Gateway(cluster, GATEWAY), 0)
    status.last_saved_frame = configuration.first_frame
    unix_time = configuration.band.get_start_time(configuration.first_frame + 2) + delay_s
    assert bool(describe_latency(configuration, status, unix_time)) == is_reported


@pytest.mark.parametrize("frame_period_ms", [10, 40, 1000, 10_000])
def test_latency_problem_ends_ten_seconds_after_the_last_late_map(tmp_path, frame_period_ms):
    configuration = create_tiny_cluster(tmp_path).configuration
    band = replace(configuration.band, frame_period_ms=frame_period_ms)
    configuration = replace(configuration, band=band, first_frame=band.get_frame(time.time()))
    gateway = Gateway(Cluster(tmp_path, configuration), GATEWAY)
    for latency_ms, count in (2900, 1000), (50, 10_000 // frame_period_ms):
        gateway.log.latencies_ms.extend([latency_ms] * count)
        problems = build_status(gateway, 0).problems
        assert any("budget" in text for text in problems) == (latency_ms > 200)
