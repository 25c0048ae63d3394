"""Frames from a pipe. Each sample holds its own true time, so a frame's label can be checked."""

import numpy as np
import pytest

from spectrum_watch.configuration import Band
from spectrum_watch.errors import InputError
from spectrum_watch.sdr.samples import Tuning
from spectrum_watch.sdr.stream import StreamFramer

BAND = Band()
RATE_HZ = 10_000
START_TIME = 1_800_000_000.0037


def run_stream(
    duration_s, block_s=0.055, rate_ratio=1, jitter_s=0.002, losses=(), pauses=(), steps=()
):
    """Return each frame's time since the start, its label's largest error, and its delay.

    `losses`, `pauses` of the reader and `steps` of the wall clock are (time, duration) pairs.
    """
    generator = np.random.default_rng(0)
    framer = StreamFramer(BAND, Tuning(RATE_HZ, 0), np.dtype("<f8"))
    times = np.arange(0, duration_s, 1 / (RATE_HZ * rate_ratio))
    for start_s, length_s in losses:
        times = times[(times < start_s) | (times >= start_s + length_s)]
    rows, now = [], 0
    for block in np.array_split(times, len(times) // round(block_s * RATE_HZ)):
        now = max(now, block[-1] + generator.exponential(jitter_s))
        for start_s, length_s in pauses:
            now = start_s + length_s if start_s <= now < start_s + length_s else now
        labels = block + sum(step_s * (block >= start_s) for start_s, step_s in steps)
        data = np.repeat(START_TIME + labels, 2).tobytes()
        cut = int(generator.integers(1, len(data)))  # A read may end within a sample.
        for chunk in data[:cut], data[cut:]:
            now += 2e-5
            wall_time = (
                START_TIME + now + sum(step_s for start_s, step_s in steps if now >= start_s)
            )
            for item in framer.add_chunk(chunk, wall_time):
                expected = BAND.get_start_time(item.frame) + np.arange(100) / RATE_HZ
                error_s = np.abs(item.components[::2] - expected).max()
                rows.append((expected[0] - START_TIME, error_s, wall_time - expected[-1]))
    return np.array(rows).T


@pytest.mark.parametrize("block_s", [0.002, 0.055, 0.524])
@pytest.mark.parametrize("rate_ratio", [1, 1.0002, 0.9998])
def test_every_frame_has_its_time_despite_jitter_and_drift(block_s, rate_ratio):
    times, errors_s, delays_s = run_stream(100, block_s, rate_ratio, jitter_s=0.001)
    assert times[0] < 0.6 + 4 * block_s
    np.testing.assert_allclose(np.diff(times), 0.01, atol=1e-5)
    assert errors_s.max() < 0.005
    assert np.percentile(delays_s, 95) < block_s + 0.01


@pytest.mark.parametrize("loss_s", [0.012, 0.055, 1, 30])
@pytest.mark.parametrize("start_s", [0.3, 5, 5.13])
def test_lost_samples_mislabel_no_frame(start_s, loss_s):
    times, errors_s, _ = run_stream(10 + loss_s, losses=[(start_s, loss_s)])
    assert errors_s.max() < 0.005
    assert len(times) > 820


@pytest.mark.parametrize("pause", [(0, 3), (4, 0.2), (4, 1.5), (4, 5)])
def test_backlog_mislabels_no_frame(pause):
    times, errors_s, _ = run_stream(12, pauses=[pause])
    assert errors_s.max() < 0.005
    assert times[-1] > 11.8
    if pause[1] < 2:
        np.testing.assert_allclose(np.diff(times), 0.01, atol=1e-5)


@pytest.mark.parametrize("step_s", [-3600, -0.1, 0.1, 3600])
def test_labels_follow_a_step_of_the_wall_clock(step_s):
    times, errors_s, _ = run_stream(10, steps=[(5, step_s)])
    assert errors_s.max() < 0.005
    assert times[-1] == pytest.approx(10 + step_s, abs=0.2)


@pytest.mark.parametrize("rate_ratio", [0.5, 2.048 / 2.4, 2.4 / 2.048, 2])
def test_wrong_sample_rate_is_refused(rate_ratio):
    with pytest.raises(InputError, match="check --sample-rate and --format"):
        run_stream(12, rate_ratio=rate_ratio)


def test_partial_last_sample_is_reported():
    framer = StreamFramer(BAND, Tuning(RATE_HZ, 0), np.dtype("<i2"))
    framer.add_chunk(bytes(7), START_TIME)
    with pytest.raises(InputError, match="3 of 4 bytes"):
        framer.check_end()
