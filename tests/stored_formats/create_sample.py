"""Records a sample of every stored format from a real cluster with a tiny band.

    python -m tests.stored_formats.create_sample tests/stored_formats/version-N

Run it when a format gets a new version. Never regenerate an existing sample: it stands for the
data that users already have. `version-2-initial` has records without `unrecovered_count`.
"""

import hashlib
import json
import shutil
import sqlite3
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

import msgspec

from spectrum_watch.api import IncidentPage
from spectrum_watch.client.radio import Radio
from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.configuration import Cluster
from tests.live_cluster import run_command, start_command, stop_command, wait_until
from tests.peers import BAND, create_tiny_cluster, generate_matrix, generate_values

FRAME_COUNT = 1300
"""Enough for a holder to compact a block."""
RESENT_FRAME_COUNT = 300
"""The oldest are already `insufficient`, so they get recovered maps."""
LICENCES = "id,holder,low (MHz),high (MHz)\nL-1,Example,0,500\n"


def send_frames(radios, frames):
    """Channel 5 is licensed and always active. Channel 100 is unlicensed, and bursts."""
    matrices = [generate_matrix(number) for number in range(len(radios))]
    for frame in frames:
        time.sleep(max(BAND.get_start_time(frame + 1) - time.time(), 0))
        channels = [5, 100] if frame % 200 < 20 else [5]
        for number, (radio, matrix) in enumerate(zip(radios, matrices, strict=True)):
            noise = generate_values(len(radios) * frame + number)
            radio.send(frame, 10 * matrix[:, channels].sum(axis=1) + noise)


def record_history(cluster, subscriber, radios, target):
    directory = cluster.directory
    for radio in radios:
        radio.wait_until_ready()
    (directory / "licences.csv").write_text(LICENCES)
    changes = [
        start_command("licences", "load", directory / "licences.csv", "-C", directory),
        start_command("roster", "quarantine", 9, "--reason", "sample", "-C", directory),
    ]
    first_frame = BAND.get_frame(time.time())
    frames = range(first_frame, first_frame + FRAME_COUNT)
    send_frames(radios, range(first_frame - RESENT_FRAME_COUNT, frames.stop))
    assert [process.wait() for process in changes] == [0, 0]
    wait_until(lambda: subscriber.get_status().last_indexed_frame >= frames[-1])
    interval = "--from", f"frame:{frames[-30]}", "--to", f"frame:{frames.stop}"
    run_command("export", target / "sample.evidence.jsonl", *interval, "-C", directory)
    incident = subscriber.get_object("/v1/incidents", IncidentPage).incidents[0]
    path = target / "incident.evidence.jsonl"
    run_command("export", path, "--incident", incident.id, "-C", directory)
    shutil.copy(cluster.authority_path, target)
    run_command("backup", directory, target / "maps.backup")
    for radio in radios:
        radio.wait_until_acknowledged()
    return {
        "from_frame": frames.start,
        "to_frame": frames.stop,
        "final_hash": subscriber.get_maps(frames[-1], frames.stop)[0].hash,
        "matrix_sha256": hashlib.sha256(generate_matrix(0).tobytes()).hexdigest(),
    }


def create_sample(directory, target):
    target.mkdir()
    cluster = create_tiny_cluster(directory)
    # An earlier start gives the log a long range, and the index a completed hour.
    first_frame = BAND.get_frame(time.time() - 7200)
    configuration = msgspec.structs.replace(cluster.configuration, first_frame=first_frame)
    for path in (directory, target):
        (path / "cluster.toml").write_bytes(msgspec.toml.encode(configuration))
    cluster = Cluster.load(directory)
    supervisor = start_command("up", directory)
    try:
        with Subscriber(cluster.get_api_urls()) as subscriber:
            radios = [Radio(cluster, number, generate_matrix(number)) for number in range(10)]
            expected = record_history(cluster, subscriber, radios, target)
    finally:
        stop_command(supervisor)
    (target / "expected.json").write_text(json.dumps(expected, indent=2) + "\n")
    for node in ("holder-0", "receiver-0"):
        for path in (directory / "data" / node).glob("*.sqlite"):
            with closing(sqlite3.connect(path)) as database:
                database.execute("VACUUM")  # Closing also merges the write-ahead log.
        shutil.copytree(directory / "data" / node, target / "data" / node)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        create_sample(Path(temporary), Path(sys.argv[1]).resolve())
