import json
import os
import socket
import subprocess
import time
from collections import Counter

import numpy as np
import pytest

from spectrum_watch.cluster.processes import stop_children
from spectrum_watch.simulation import links
from spectrum_watch.simulation.forwarder import Route, draw_delivery_time, start_forwarder
from spectrum_watch.simulation.participation import Participation
from tests.live_cluster import run_command


def create_packet(port, number):
    return bytes(20) + port.to_bytes(4) + number.to_bytes(101)


def test_profile_has_its_shares():
    counts = Counter(link.name for link in links.assign_links("congested", 800, seed=1))
    assert counts == {"fibre": 360, "dsl": 320, "cellular": 80, "congested": 40}


def test_packets_are_delayed_by_half_the_round_trip_and_lose_their_share():
    conditions = np.array(links.CONGESTED[1:4])
    times = [draw_delivery_time(conditions, 125, 1.0, 0.0) for _ in range(200_000)]
    counts, _ = np.histogram(times, (0, 1.03, 1.0802, 1.1303, 9))
    expected = pytest.approx(98_000, abs=1500)  # Over six standard deviations.
    assert counts.tolist() == [0, expected, expected, 0]


def test_connection_keeps_its_rate():
    conditions, delivery_time = np.array(links.FIBRE[1:4]), 0.0
    for _ in range(5000):
        delivery_time = draw_delivery_time(conditions, 125, 0.0, delivery_time)
    assert 8 * 125 * 5000 / delivery_time == pytest.approx(5e6, rel=0.01)


def test_forwarder_keeps_each_route_and_each_connection_in_order():
    pairs = [socket.socketpair(type=socket.SOCK_SEQPACKET) for _ in range(4)]
    outer, inner = zip(*pairs, strict=True)
    for end in inner:
        end.setblocking(False)
    routes = [Route(inner[a].fileno(), inner[a + 2].fileno(), links.FIBRE) for a in (0, 1)]
    pid = start_forwarder(routes)
    try:
        for route in (0, 1):
            packets = [create_packet(7, 100 * route + number) for number in range(100, 0, -1)]
            start_time = time.monotonic()
            for packet in packets:
                outer[route].send(packet)
            outer[route + 2].settimeout(30)
            assert [outer[route + 2].recv(1500) for _ in packets] == packets
            assert time.monotonic() - start_time > 100 * 125 / links.BYTES_PER_SECOND
    finally:
        stop_children([pid], 1)
        for end in outer + inner:
            end.close()


def test_participation_omits_invalid_measurements_and_counts_insufficient_maps_as_unused():
    participation = Participation([links.FIBRE, links.FIBRE, links.DSL, links.CONGESTED])
    participation.add_map("ok", [(0, 3)], [])
    participation.add_map("ok", [(0, 0)], [(1, 1)])
    participation.add_map("insufficient", [(0, 0)], [])
    expected = {"healthy": 4 / 8, "fibre": 3 / 5, "dsl": 1 / 3, "congested": 1 / 3}
    assert participation.compute_shares() == expected


def test_bench_runs_over_emulated_links(tmp_path):
    has_namespaces = not subprocess.run(["unshare", "--map-root-user", "--net", "true"]).returncode
    if not has_namespaces or not os.access("/dev/net/tun", os.W_OK):
        pytest.skip("needs network namespaces and /dev/net/tun")
    options = "--receivers", 32, "--duration", 0.3, "--seed", 1, "--work-directory", tmp_path
    report = json.loads(run_command("bench", *options, "--links", "wired", "--json").stdout)
    assert report["latency"]["p50_ms"] >= 1000 * links.DSL.round_trip_s
    assert list(report["participation"]) == ["healthy", "fibre", "dsl"]


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (("--links", "typo"), "unknown link profile"),
        (("--links", "lan", "--no-tls"), "without TLS"),
    ],
)
def test_bad_link_options_are_refused(options, message):
    result = run_command("bench", *options, check=False)
    assert result.returncode == 2
    assert message in result.stderr
