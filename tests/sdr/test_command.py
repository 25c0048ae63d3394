"""The `radio` command, as a process that feeds a real cluster."""

import os
import re
import subprocess
import time
from contextlib import ExitStack

import numpy as np
import pytest

from spectrum_watch.configuration import Cluster
from spectrum_watch.sdr.samples import Tuning
from spectrum_watch.sdr.sender import load_projector
from spectrum_watch.simulation.harness import connect_subscriber
from spectrum_watch.simulation.iq_synthesis import Carriers, SyntheticSdr
from tests.live_cluster import SMALL_CLUSTER, run_command, start_command, stop_command, wait_until
from tests.ports import reserve_ports
from tests.sdr.test_recording import write_recording

TUNING = Tuning(250e3, 433.11e6)
RAW_OPTIONS = ["--format", "cu8", "--sample-rate", "250kHz", "--frequency", "433.11MHz"]
EXPECTED_CHANNELS = [40, 199, 200, 400, 401, 402]
CARRIERS = Carriers(
    433e6 + 400 * np.array([40.5, 200, 401.5]), np.array([20, 25, 25]), np.array([0, 0, 1000])
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("sdr") / "cluster"
    band_options = ["--band-start-hz", 433e6, "--band-width-hz", 512 * 400]
    run_command("init", directory, *SMALL_CLUSTER, *band_options, "--base-port", reserve_ports())
    return Cluster.load(directory)


@pytest.fixture(scope="module")
def subscriber(cluster):
    with ExitStack() as stack:
        stack.callback(stop_command, start_command("up", cluster.directory))
        subscriber = stack.enter_context(connect_subscriber(cluster, 120))
        wait_until(lambda: subscriber.get_status().connected_receiver_count == 40)
        yield subscriber


def generate_frames(cluster, frame_count):
    """Return frames as rtl_sdr writes them. The carriers' phases are random in each."""
    sdr, generator = SyntheticSdr(cluster.configuration.band, TUNING), np.random.default_rng(0)
    frames = [sdr.generate_frame(generator, CARRIERS) for _ in range(frame_count)]
    return [(frame.view(np.uint8) ^ 128).tobytes() for frame in frames]


def wait_for_channels(subscriber, first_frame):
    maps = subscriber.stream_maps(first_frame)
    return next(item.channels for _, item in zip(range(1500), maps, strict=False) if item.channels)


def test_recording_gives_its_channels_also_after_a_restart(cluster, subscriber, tmp_path):
    data, captures = b"".join(generate_frames(cluster, 50)), [{"frequency": TUNING.centre_hz}]
    path = write_recording(tmp_path, data, captures, datatype="cu8", sample_rate=250e3)
    for _ in range(2):
        first_frame = cluster.configuration.band.get_frame(time.time())
        result = run_command("radio", cluster.directory, "0-39", path)
        assert re.search(r"[\d,]+ acknowledged", result.stderr)
        assert wait_for_channels(subscriber, first_frame) == EXPECTED_CHANNELS


def test_pipe_gives_its_channels(cluster, subscriber):
    band, frames = cluster.configuration.band, generate_frames(cluster, 100)
    arguments = ["radio", cluster.directory, "0-39", *RAW_OPTIONS]
    with start_command(*arguments, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        assert process.stderr.readline().startswith(b"Sending")
        first_frame = band.get_frame(time.time())
        for frame, data in enumerate(frames, first_frame):
            time.sleep(max(band.get_start_time(frame + 1) - time.time(), 0))
            process.stdin.write(data)
            process.stdin.flush()
        _, errors = process.communicate(timeout=60)
    assert process.returncode == 0, errors
    assert wait_for_channels(subscriber, first_frame) == EXPECTED_CHANNELS


def test_named_pipe_without_a_writer_is_logged(cluster, subscriber, tmp_path):
    os.mkfifo(path := tmp_path / "samples")
    arguments = ["radio", cluster.directory, 0, path, *RAW_OPTIONS]
    with start_command(*arguments, stderr=subprocess.PIPE) as process:
        assert any(b"no samples arrive" in line for line in process.stderr)
        path.write_bytes(b"")
        assert b"the stream ended" in process.communicate(timeout=60)[1]


def test_clipped_frames_are_not_sent(cluster, subscriber, tmp_path):
    path = tmp_path / "clipped.cu8"
    path.write_bytes(bytes([0, 255]) * 100_000)
    result = run_command("radio", cluster.directory, 0, path, *RAW_OPTIONS, check=False)
    assert result.returncode == 1
    assert re.search(r"\d+ clipped", result.stderr)
    assert "sent" not in result.stderr


def test_matrix_survives_a_restart_and_differs_in_a_cloned_radio(cluster):
    columns = load_projector(cluster, 0).columns
    np.testing.assert_array_equal(load_projector(cluster, 0).columns, columns)
    clone = Cluster(cluster.directory / "clone", cluster.configuration)
    (clone.directory / "data/radio-1").mkdir(parents=True)
    seed = (cluster.directory / "data/radio-0/matrix_seed").read_bytes()
    (clone.directory / "data/radio-1/matrix_seed").write_bytes(seed)
    assert abs(np.corrcoef(load_projector(clone, 1).columns.ravel(), columns.ravel())[0, 1]) < 0.05


@pytest.mark.parametrize(
    ("byte_count", "arguments", "message"),
    [
        (20_000, ["--frequency", "100MHz"], "init --band-start-hz 99900000 --band-width-hz 200000"),
        (20_000, ["--sample-rate", "100kHz"], "--allow-partial-band"),
        (20_000, ["--sample-rate", "250000"], "not a frequency with a unit"),
        (20_001, [], "is truncated"),
        (19_998, [], "has no whole frame of 40 ms"),
        (0, [], "is empty"),
    ],
)
def test_unusable_input_is_refused(cluster, tmp_path, byte_count, arguments, message):
    path = tmp_path / "samples"
    path.write_bytes(bytes(byte_count))
    result = run_command("radio", cluster.directory, 0, path, *RAW_OPTIONS, *arguments, check=False)
    assert result.returncode == 2
    assert message in result.stderr
