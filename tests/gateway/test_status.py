import time

import pytest

from spectrum_watch.gateway.problems import (
    describe_certificate_expiry,
    describe_first_frame,
    describe_receiver_problems,
)
from spectrum_watch.gateway.status import estimate_growth
from tests.peers import create_tiny_cluster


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


def test_certificate_expiry_is_reported_in_advance(tmp_path):
    create_tiny_cluster(tmp_path, tls=True)
    path = tmp_path / "tls" / "gateway-0.pem"
    assert describe_certificate_expiry(path, time.time() + 750 * 86_400) is None
    assert "certify" in describe_certificate_expiry(path, time.time() + 770 * 86_400)


def test_first_frame_in_the_future_is_reported(tmp_path):
    configuration = create_tiny_cluster(tmp_path).configuration
    assert describe_first_frame(configuration, time.time()) is None
    assert "wrong clock" in describe_first_frame(configuration, time.time() - 3600)
