import json
import os
import subprocess
from collections import Counter
from random import Random

import pytest

from spectrum_watch.simulation import links
from spectrum_watch.simulation.network import PacketQueue
from spectrum_watch.simulation.participation import Participation
from tests.live_cluster import run_command


def create_packet(port, number):
    return bytes(20) + port.to_bytes(4) + number.to_bytes(101)


def test_profile_has_its_shares():
    counts = Counter(link.name for link in links.assign_links("congested", 800, seed=1))
    assert counts == {"fibre": 360, "dsl": 320, "cellular": 80, "congested": 40}


def test_queue_delays_by_half_the_round_trip_and_drops_its_share():
    queue = PacketQueue(links.CONGESTED, Random(0))
    for port in range(20_000):
        queue.add_packet(create_packet(port, 0), now=1)
    counts = [len(list(queue.pop_due_packets(time))) for time in (1.03, 1.0802, 1.1303, 9)]
    assert counts == [0, pytest.approx(9800, abs=150), pytest.approx(9800, abs=150), 0]


def test_connection_keeps_its_order_and_rate():
    queue = PacketQueue(links.FIBRE, Random(0))
    packets = [create_packet(7, number) for number in range(10_000, 0, -1)]
    for packet in packets:
        queue.add_packet(packet, now=0)
    delivered = list(queue.pop_due_packets(1))
    assert delivered == packets[: len(delivered)]
    assert 8 * sum(map(len, delivered)) == pytest.approx(5e6, rel=0.01)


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
