"""A stream's rate is verified for as long as it runs, and a lost block spoils no frame."""

import logging
import os
import re
import threading

import numpy as np
import pytest

from spectrum_watch.configuration import Band
from spectrum_watch.errors import InputError
from spectrum_watch.sdr import stream
from spectrum_watch.sdr.samples import Tuning
from spectrum_watch.sdr.stream import StreamFramer, read_stream

RATE_HZ, START_TIME, MARGIN_COUNT = 10_000, 1_800_000_000.0037, 50


def create_framer(frame_period_ms=10):
    band = Band(frame_period_ms=frame_period_ms)
    return StreamFramer(band, Tuning(RATE_HZ, 0), np.dtype("<f8"), MARGIN_COUNT)


def feed_samples(framer, times, block_size, frames, jitter_s=0.0003):
    """Append the true times of each frame's samples to `frames`."""
    generator, now = np.random.default_rng(0), 0
    for block in times[: len(times) // block_size * block_size].reshape(-1, block_size):
        now = max(now, block[-1] + generator.exponential(jitter_s))
        items = framer.add_chunk(np.repeat(block, 2).tobytes(), START_TIME + now)
        frames += [item.components[::2] for item in items]


@pytest.mark.parametrize("frame_period_ms", [2, 10, 20, 40, 200])
@pytest.mark.parametrize("block_size", [34, 550, 2620])
@pytest.mark.parametrize("ratio", [0.9375, 0.985, 0.997, 1.003, 1.024, 1.067])
def test_wrong_rate_is_refused_before_any_frame(frame_period_ms, block_size, ratio):
    frames, times = [], np.arange(0, 7.2, 1 / RATE_HZ / ratio)
    with pytest.raises(InputError, match=r"arrive at \d+\.\d\d% of the stated rate"):
        feed_samples(create_framer(frame_period_ms), times, block_size, frames, 0.0001)
    assert not frames


@pytest.mark.parametrize("frame_period_ms", [10, 40])
@pytest.mark.parametrize("block_size", [34, 550])
@pytest.mark.parametrize("ratio", [0.985, 1.024])
def test_stream_that_resumes_at_a_wrong_rate_is_omitted(frame_period_ms, block_size, ratio):
    count = 55_000 // block_size * block_size
    first = np.arange(count) / RATE_HZ
    second = first[-1] + 1 + np.arange(0, 10, 1 / RATE_HZ / ratio)
    frames, framer = [], create_framer(frame_period_ms)
    feed_samples(framer, np.concatenate([first, second]), block_size, frames)
    assert first[-1] - 0.1 < frames[-1][-1] <= first[-1]
    percentage = re.search(r"arrive at ([\d.]+)%", framer.describe_silence())[1]
    assert float(percentage) == pytest.approx(100 * ratio, abs=0.1)


@pytest.mark.parametrize("frame_period_ms", [10, 40])
@pytest.mark.parametrize("block_size", [10, 34, 80])
def test_no_frame_spans_a_lost_block(frame_period_ms, block_size, caplog):
    blocks = (np.arange(200_000 // block_size * block_size) / RATE_HZ).reshape(-1, block_size)
    times = blocks[(np.arange(len(blocks)) + 1) % (20_000 // block_size) > 0].ravel()
    frames = []
    feed_samples(create_framer(frame_period_ms), times, block_size, frames, 0.0001)
    assert len(frames) * frame_period_ms > 10_000
    assert len(frames[0]) == 10 * frame_period_ms + 2 * MARGIN_COUNT
    np.testing.assert_allclose(np.diff(frames), 1 / RATE_HZ)
    assert caplog.text.count("samples were lost") >= 9


def test_stream_without_samples_is_logged(monkeypatch):
    monkeypatch.setattr(stream, "MAX_BLOCK_S", 0)
    framer, messages = create_framer(), []
    framer.silence_timeout_s = 0
    reader, writer = os.pipe()
    is_logged = threading.Event()
    handler = logging.Handler()
    handler.emit = lambda record: (messages.append(record.getMessage()), is_logged.set())
    monkeypatch.setattr(stream.logger, "handlers", [handler])
    threading.Thread(target=lambda: (is_logged.wait(30), os.close(writer))).start()
    assert not list(read_stream(reader, framer))
    os.close(reader)
    assert "no samples arrive" in messages[0]


@pytest.mark.parametrize("link_share", [0.1, 0.38, 0.7])
def test_blocks_in_many_reads_with_jitter_are_not_taken_for_losses(link_share):
    framer, generator, frame_count, now = create_framer(), np.random.default_rng(0), 0, 0
    for block in range(1, 400):
        now = max(now, 0.055 * block + generator.uniform(0, 0.004))
        for _ in range(55):
            now += 0.001 * link_share
            frame_count += len(framer.add_chunk(bytes(160), START_TIME + now))
    assert frame_count > 0.95 * now / 0.01
