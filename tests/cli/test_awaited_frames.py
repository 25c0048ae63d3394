"""Frames that await disconnected receivers survive a truncation, and a backup has their maps."""

import json
from contextlib import ExitStack, contextmanager

import msgspec
import numpy as np
from msgspec.structs import replace

from spectrum_watch.api import RecoveredMapPage
from spectrum_watch.client.radio import Radio
from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.configuration import Cluster
from tests.live_cluster import (
    RECEIVER_COUNT,
    SMALL_CLUSTER,
    run_command,
    start_command,
    stop_command,
    wait_until,
)
from tests.ports import reserve_ports

FRAME_PERIOD_MS = 200
"""With shorter frames, the running nodes take the CPU that the site's nodes need to start."""
FRAME_COUNT = 20
"""The radios of `EARLY_IDS` stop after the first half."""
EARLY_IDS, CUT_OFF_IDS = range(13), range(35, 40)
"""The second half has 27 measurements. Its quorum of 24 needs the receivers that are cut off."""
SITE_HOST, UNUSED_HOST = "127.0.0.2", "127.0.0.3"


@contextmanager
def run_host(directory, configuration, host):
    directory.mkdir(exist_ok=True)
    (directory / "cluster.toml").write_bytes(msgspec.toml.encode(configuration))
    process = start_command("up", directory, "--host", host)
    try:
        yield
    finally:
        stop_command(process)


@contextmanager
def run_cluster(cluster):
    """Run every node except the receivers of `CUT_OFF_IDS`."""
    with (
        run_host(cluster.directory, cluster.configuration, "127.0.0.1"),
        Subscriber(cluster.get_api_urls(), retry_timeout_s=120) as subscriber,
    ):
        wait_until(lambda: subscriber.get_status().last_saved_frame)
        yield subscriber


def send_measurements(cluster, frames):
    band, generator = cluster.configuration.band, np.random.default_rng(0)
    with ExitStack() as stack:
        radios = []
        for number in range(RECEIVER_COUNT):
            matrix = generator.standard_normal((band.projection_count, band.channel_count))
            radios.append(stack.enter_context(Radio(cluster, number, matrix)))
            for frame in frames[: FRAME_COUNT // 2] if number in EARLY_IDS else frames:
                radios[-1].send(frame, generator.standard_normal(band.projection_count))

        def count_unacknowledged():
            for radio in radios:
                radio.poll()
            return sum(radio.unacknowledged_count for radio in radios)

        wait_until(lambda: count_unacknowledged() == 0)


def read_status(cluster):
    """Return the starts of the ranges that await recovery, and whether a receiver is missing."""
    status = json.loads(run_command("status", "--json", "-C", cluster.directory).stdout)
    starts = [start for start, _ in status["awaiting_recovery"]]
    return starts, any("not connected" in problem for problem in status["problems"])


def test_backup_has_the_frames_that_awaited_disconnected_receivers(tmp_path):
    options = "--frame-period-ms", FRAME_PERIOD_MS, "--base-port", reserve_ports()
    run_command("init", tmp_path / "cluster", *SMALL_CLUSTER, *options)
    configuration = Cluster.load(tmp_path / "cluster").configuration
    sites = tuple(
        replace(site, host=SITE_HOST) if number in CUT_OFF_IDS else site
        for number, site in enumerate(configuration.receivers)
    )
    configuration, backup_path = replace(configuration, receivers=sites), tmp_path / "maps.backup"
    cluster = Cluster(tmp_path / "cluster", configuration)
    frames = range(configuration.first_frame, configuration.first_frame + FRAME_COUNT)
    unreachable = tuple(replace(item, host=UNUSED_HOST) for item in configuration.aggregators)
    with run_cluster(cluster) as subscriber:
        wait_until(lambda: subscriber.get_status().last_saved_frame > frames.stop)
        # Cut off from their start, they can never prove their radios' time labels.
        with run_host(
            tmp_path / "site", replace(configuration, aggregators=unreachable), SITE_HOST
        ):
            send_measurements(cluster, frames)
            # The acknowledged second half has merged with the range of the stopped radios.
            wait_until(lambda: read_status(cluster) == ([frames[FRAME_COUNT // 2]], True))
            truncate = "truncate", "--archive", tmp_path / "maps", "-C", cluster.directory
            refusal = run_command(*truncate, "--before-frame", frames.stop, check=False)
            assert f"frame {frames[FRAME_COUNT // 2]} " in refusal.stderr
            run_command(*truncate, "--before-frame", frames[FRAME_COUNT // 2])
        with run_host(tmp_path / "site", configuration, SITE_HOST):
            wait_until(lambda: read_status(cluster) == ([frames.stop], False))
            run_command("backup", cluster.directory, backup_path)

    (tmp_path / "archive").mkdir()
    (tmp_path / "archive/cluster.toml").write_bytes(
        msgspec.toml.encode(replace(configuration, archive_directory="../maps"))
    )
    for number in range(len(configuration.holders)):
        run_command("restore", tmp_path / "archive", backup_path, "--holder", number)
    with run_cluster(Cluster.load(tmp_path / "archive")) as subscriber:
        interval = {"from_frame": frames.start, "to_frame": frames.stop}
        maps = subscriber.get_object("/v1/recovered-maps", RecoveredMapPage, interval).maps
        assert sorted((item.frame, item.status) for item in maps) == [(n, "ok") for n in frames]
        unproven = {item.unproven_contributors for item in maps if item.frame == frames[-1]}
        assert unproven == {((CUT_OFF_IDS[0], CUT_OFF_IDS[-1]),)}
