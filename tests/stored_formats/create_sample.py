"""Records a sample of every stored format from a real cluster with a tiny band.

    python -m tests.stored_formats.create_sample tests/stored_formats/version-N

Run it when a format gets a new version. Never regenerate an existing sample: it stands for the
data that users already have. `version-2-initial` has records without `unrecovered_count`.
Only `version-4` and later have dropouts, a retired receiver, an officer's action and a receiver's
unconfirmed measurements.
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
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.receiver.state_file import STATE_FILES, create_state_write, read_state_body
from tests.live_cluster import run_command, start_command, stop_command, wait_until
from tests.peers import BAND, create_tiny_cluster, generate_matrix, generate_values, run_node

FRAME_COUNT = 1300
"""Enough for a holder to compact a block, and for a record with an `unrecovered_page`."""
RESENT_FRAME_COUNT = 300
"""The oldest are already `insufficient`, so they get recovered maps."""
DROPOUT_COUNT = 40
"""Single frames that await recovery. A record merges the ranges beyond its 31st."""
ABSENT_RECEIVER_ID = 8
"""Its radio never connects, so it keeps open the frames that are one short of a quorum."""
LICENCES = "id,holder,low (MHz),high (MHz)\nL-1,Example,0,500\n"


def send_frames(radios, frames):
    """Channel 5 is licensed and always active. Channel 100 is unlicensed, and bursts."""
    matrices = {number: generate_matrix(number) for number in radios}
    for frame in frames:
        time.sleep(max(BAND.get_start_time(frame + 1) - time.time(), 0))
        channels = [5, 100] if frame % 200 < 20 else [5]
        for number, radio in radios.items():
            noise = generate_values(10 * frame + number)
            radio.send(frame, 10 * matrices[number][:, channels].sum(axis=1) + noise)


def send_dropouts(radios, dropout_frames):
    partial_fleet = {number: radios[number] for number in range(5)}
    for frame in range(dropout_frames.start, dropout_frames.stop):
        send_frames(partial_fleet if frame in dropout_frames else radios, [frame])


def send_during_command(radios, frame, *arguments):
    """Send from `frame` on until the command succeeds, and return the next frame."""
    process = start_command(*arguments)
    while process.poll() is None:
        send_frames(radios, [frame])
        frame += 1
    assert process.returncode == 0
    return frame


def record_history(cluster, subscriber, radios, target):
    directory = cluster.directory
    for radio in radios.values():
        radio.wait_until_ready()
    (directory / "licences.csv").write_text(LICENCES)
    changes = [
        start_command("licences", "load", directory / "licences.csv", "-C", directory),
        start_command("roster", "quarantine", 9, "--reason", "sample", "-C", directory),
    ]
    first_frame = BAND.get_frame(time.time())
    send_frames(radios, range(first_frame - RESENT_FRAME_COUNT, first_frame))
    dropout_frames = range(first_frame, first_frame + 3 * DROPOUT_COUNT, 3)
    send_dropouts(radios, dropout_frames)
    frame = dropout_frames.stop + FRAME_COUNT
    send_frames(radios, range(dropout_frames.stop, frame))
    assert [process.wait() for process in changes] == [0, 0]
    for action, *options in ["retire"], ["discard", "--max-frames", 10_000]:
        arguments = "roster", action, ABSENT_RECEIVER_ID, *options, "-C", directory
        frame = send_during_command(radios, frame, *arguments)
    frames = range(dropout_frames.stop, frame + RESENT_FRAME_COUNT)
    send_frames(radios, range(frame, frames.stop))
    wait_until(lambda: subscriber.get_status().last_indexed_frame >= frames[-1])
    interval = "--from", f"frame:{frames[-30]}", "--to", f"frame:{frames.stop}"
    run_command("export", target / "sample.evidence.jsonl", *interval, "-C", directory)
    incident = subscriber.get_object("/v1/incidents", IncidentPage).incidents[0]
    run_command("incidents", "acknowledge", incident.id, "--note", "sample", "-C", directory)
    path = target / "incident.evidence.jsonl"
    run_command("export", path, "--incident", incident.id, "-C", directory)
    shutil.copy(cluster.authority_path, target)
    run_command("backup", directory, target / "maps.backup")
    for radio in radios.values():
        radio.wait_until_acknowledged()
    return {
        "from_frame": frames.start,
        "to_frame": frames.stop,
        "final_hash": subscriber.get_maps(frames[-1], frames.stop)[0].hash,
        "matrix_sha256": hashlib.sha256(generate_matrix(0).tobytes()).hexdigest(),
        "change_count": 4,
        "dropout_frames": list(dropout_frames),
        "incident_id": incident.id,
    }


def record_unconfirmed_frames(cluster):
    """Give receiver 1 measurements while it has no cluster to check their times."""
    receiver = NodeId(Role.RECEIVER, 1)
    # Within one boot a receiver still knows the cluster's time, and proves them on arrival.
    directory = cluster.get_data_directory(receiver)
    for name in STATE_FILES:
        state = json.loads(read_state_body({name: (directory / name).read_bytes()}, name))
        body = json.dumps(state | {"boot_id": "earlier"}).encode()
        (directory / name).write_bytes(create_state_write(state["sequence"], body).data)
    with run_node(cluster, receiver), Radio(cluster, 1, generate_matrix(1)) as radio:
        radio.wait_until_ready()
        first_frame = BAND.get_frame(time.time())
        frames = range(first_frame, first_frame + 10)
        send_frames({1: radio}, frames)
        radio.wait_until_acknowledged()
    return list(frames)


def create_sample(directory, target):
    target.mkdir()
    cluster = create_tiny_cluster(directory, link_timeout_ms=2000)
    # An earlier start gives the log a long range, and the index a completed hour.
    first_frame = BAND.get_frame(time.time() - 7200)
    configuration = msgspec.structs.replace(cluster.configuration, first_frame=first_frame)
    for path in (directory, target):
        (path / "cluster.toml").write_bytes(msgspec.toml.encode(configuration))
    cluster = Cluster.load(directory)
    supervisor = start_command("up", directory)
    try:
        with Subscriber(cluster.get_api_urls()) as subscriber:
            numbers = [number for number in range(10) if number != ABSENT_RECEIVER_ID]
            radios = {number: Radio(cluster, number, generate_matrix(number)) for number in numbers}
            expected = record_history(cluster, subscriber, radios, target)
    finally:
        stop_command(supervisor)
    expected["unconfirmed_frames"] = record_unconfirmed_frames(cluster)
    (target / "expected.json").write_text(json.dumps(expected, indent=2) + "\n")
    for node in ("holder-0", "receiver-0", "receiver-1"):
        for path in (directory / "data" / node).glob("*.sqlite"):
            with closing(sqlite3.connect(path)) as database:
                database.execute("VACUUM")  # Closing also merges the write-ahead log.
        shutil.copytree(directory / "data" / node, target / "data" / node)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        create_sample(Path(temporary), Path(sys.argv[1]).resolve())
