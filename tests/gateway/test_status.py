import pytest

from spectrum_watch.gateway.status import estimate_growth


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
