"""Records of format version 4 with covariance maps, and an evidence bundle of version 4.

    python -m tests.stored_formats.test_covariance_log DIRECTORY

records such a sample from a real cluster. Never regenerate the committed one.
"""

import json
import shutil
import sys
import tempfile
from contextlib import closing
from pathlib import Path

from spectrum_watch.cluster.provisioning import Layout, create_cluster
from spectrum_watch.configuration import Band, Cluster, NodeId, Role, Timing
from spectrum_watch.gateway.history.occupancy import read_occupancy
from spectrum_watch.holder.store import DATABASE_NAME, SqliteStore, get_genesis
from spectrum_watch.protocol.records import decode_record
from spectrum_watch.replication.blocks import decode_block
from spectrum_watch.simulation.geography import create_locations
from spectrum_watch.simulation.harness import SimulatedCluster
from spectrum_watch.simulation.scenarios import Scenario
from spectrum_watch.simulation.sources import ScenarioSource
from tests.gateway.mock_cluster import MemoryLog
from tests.gateway.test_history import build_index
from tests.live_cluster import run_command

SAMPLE = Path(__file__).parent / "covariance-log"
FRAME_PERIOD_MS, FRAME_COUNT, EXPORTED_COUNT = 100, 80, 10


def test_backup_restores_and_its_covariance_maps_count_as_observed(tmp_path):
    cluster = Cluster.load(shutil.copytree(SAMPLE, tmp_path / "cluster"))
    expected = json.loads((SAMPLE / "expected.json").read_text())
    run_command("restore", cluster.directory, SAMPLE / "maps.backup", "--holder", 0)
    path = cluster.get_data_directory(NodeId(Role.HOLDER, 0)) / DATABASE_NAME
    log = MemoryLog(cluster.configuration)
    with closing(SqliteStore(path, get_genesis(cluster.configuration))) as store:
        state, window = store.load()
        while log.end_frame < state.start.frame:
            for data in decode_block(store.read_block(log.end_frame)):
                log.append_record(decode_record(data))
    for data in window.records:
        log.append_record(decode_record(data))
    frames = range(expected["from_frame"], expected["to_frame"])
    maps = [list(item.channels) for item in log.records if item.frame in frames]
    assert maps == expected["channels"]
    report = json.loads(read_occupancy(build_index(log, tmp_path), frames, range(4096), 15))
    assert report["observation"]["covariance_count"] == EXPORTED_COUNT
    assert report["band"]["coverage"] == 1


def test_bundle_is_authentic():
    path, authority_path = SAMPLE / "sample.evidence.jsonl", SAMPLE / "authority.crt"
    assert json.loads(path.read_text().splitlines()[0])["format_version"] == 4
    assert "It is authentic" in run_command("verify", path, "--authority", authority_path).stdout


def create_sample(directory, target):
    band, timing = Band(frame_period_ms=FRAME_PERIOD_MS), Timing.from_tick_period(FRAME_PERIOD_MS)
    cluster = create_cluster(directory, Layout(create_locations(range(32)), band, timing))
    target.mkdir()
    with SimulatedCluster(cluster, ScenarioSource(Scenario("dense"))) as simulation:
        simulation.wait_until_ready()
        frames = simulation.start_radios(FRAME_COUNT)
        maps = [item for item, _ in simulation.follow_maps(frames)][-EXPORTED_COUNT:]
        interval = "--from", f"frame:{maps[0].frame}", "--to", f"frame:{frames.stop}"
        run_command("export", target / "sample.evidence.jsonl", *interval, "-C", directory)
        run_command("backup", directory, target / "maps.backup")
    for path in cluster.authority_path, directory / "cluster.toml":
        shutil.copy(path, target)
    expected = {"from_frame": maps[0].frame, "to_frame": frames.stop}
    expected["channels"] = [item.channels for item in maps]
    (target / "expected.json").write_text(json.dumps(expected) + "\n")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        create_sample(Path(temporary), Path(sys.argv[1]).resolve())
