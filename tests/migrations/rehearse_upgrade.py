"""Upgrades a real cluster of an earlier release, and fails unless its data opens whole.

    python -m tests.migrations.rehearse_upgrade OLD_VENV DIRECTORY --base-port PORT [--restore]

The earlier release crashes during an outage, with acknowledged frames that have no map. Its radios
and its subscriber run through the upgrade.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import httpx

from spectrum_watch.configuration import Cluster
from tests.live_cluster import wait_until
from tests.migrations import documented_clients as clients

NEW_BIN = Path(sys.executable).parent
LICENCES = "id,holder,low (MHz),high (MHz)\nL-1,Example,0,500\n"
HOLDER_COUNT = 3


class Rehearsal:
    def __init__(self, directory, stack):
        self.directory, self.stack = directory, stack
        self.cluster_directory = directory / "cluster"

    def run_command(self, bin_directory, *arguments):
        environment = os.environ | {"SPECTRUM_WATCH_CLUSTER": str(self.cluster_directory)}
        command = [bin_directory / "spectrum-watch", *map(str, arguments)]
        subprocess.run(command, check=True, timeout=120, env=environment)

    def start_process(self, name, *command):
        path = self.directory / name
        with path.with_suffix(".out").open("w") as out, path.with_suffix(".err").open("w") as err:
            process = subprocess.Popen(command, stdout=out, stderr=err, process_group=0)
        self.stack.callback(kill_group, process)
        return process

    def start_client(self, name, bin_directory, *arguments):
        return self.start_process(name, bin_directory / "python", clients.__file__, *arguments)

    def read_output(self, name):
        return (self.directory / f"{name}.out").read_text()

    def signal_role(self, role, number):
        for path in (self.cluster_directory / "run").glob(f"{role}-*.pid"):
            os.kill(int(path.read_text()), number)

    def list_urls(self):
        return Cluster.load(self.cluster_directory).get_api_urls()

    def get_text(self, path, **parameters):
        """Retry while the gateway starts, or rebuilds its index."""

        def send_request():
            with suppress(httpx.TransportError):
                response = httpx.get(self.list_urls()[0] + path, params=parameters, timeout=30)
                return response.status_code != 503 and response.raise_for_status().text

        return wait_until(send_request, 300)

    def get_json(self, path, **parameters):
        return json.loads(self.get_text(path, **parameters))

    def get_end_frame(self):
        return (self.get_json("/v1/status")["last_indexed_frame"] or 0) + 1

    def list_maps(self, frames):
        maps, frame = [], frames.start
        while frame < frames.stop:
            page = self.get_json("/v1/maps", from_frame=frame, to_frame=frames.stop)
            maps += page["maps"]
            frame = page["next_frame"]
        return maps

    def read_history(self, frames, incident_id):
        interval = {"from_frame": frames.start, "to_frame": frames.stop}
        history = {
            "maps": self.list_maps(frames),
            "alerts": self.get_json("/v1/alerts", **interval)["alerts"],
            "licences": self.get_json("/v1/licences")["licences"],
            "changes": self.get_json("/v1/changes")["changes"],
        }
        if incident_id:
            incident = self.get_json(f"/v1/incidents/{incident_id}")
            history["incident"] = {key: incident[key] for key in ("id", "state", "actions")}
        assert all(history.values()), history
        return history

    def wait_for_maps(self, frames):
        def list_final_maps():
            text = self.get_text("/v1/exports/jsonl", from_frame=frames.start, to_frame=frames.stop)
            maps = list(map(json.loads, text.splitlines()))
            return all(item["status"] == "ok" for item in maps) and maps

        wait_until(lambda: self.get_end_frame() >= frames.stop, 300)
        actual = [(item["frame"], item["channels"]) for item in wait_until(list_final_maps)]
        assert actual == [(frame, clients.list_active_channels(frame)) for frame in frames]


def kill_group(process):
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def get_current_frame():
    return int(time.time() * 1000) // clients.FRAME_PERIOD_MS


def check_subset(old, new, path="history"):
    """A later release may add fields."""
    if isinstance(old, dict):
        for key, value in old.items():
            check_subset(value, new[key], f"{path}.{key}")
    elif isinstance(old, list):
        for index, pair in enumerate(zip(old, new, strict=True)):
            check_subset(*pair, f"{path}[{index}]")
    else:
        assert old == new, f"{path} was {old!r}, and is {new!r}"


def rehearse_upgrade(rehearsal, old_bin, base_port, is_restored):
    directory, cluster, run = (
        rehearsal.directory,
        rehearsal.cluster_directory,
        rehearsal.run_command,
    )
    run(
        *(old_bin, "init", cluster, "--base-port", base_port, "--holders", HOLDER_COUNT),
        *("--receivers", clients.RECEIVER_COUNT, "--channels", clients.CHANNEL_COUNT),
        *("--projections", clients.PROJECTION_COUNT, "--frame-period-ms", clients.FRAME_PERIOD_MS),
    )
    old_cluster = rehearsal.start_process("old", old_bin / "spectrum-watch", "up", cluster)
    rehearsal.get_json("/v1/status")
    old_radios = rehearsal.start_client("old-radios", old_bin, "radios", cluster)
    first_frame = int(wait_until(lambda: rehearsal.read_output("old-radios"), 120)) + 20
    wait_until(lambda: rehearsal.get_end_frame() > first_frame, 120)
    rehearsal.start_client("old-subscriber", old_bin, "subscriber", *rehearsal.list_urls())
    (directory / "licences.csv").write_text(LICENCES)
    run(old_bin, "licences", "load", directory / "licences.csv")
    run(old_bin, "roster", "quarantine", 9, "--reason", "rehearsal")
    frames = range(first_frame, get_current_frame() + 100)
    rehearsal.wait_for_maps(frames)
    bundles, incident_id = [directory / "interval.evidence.jsonl"], None
    interval = "--from", f"frame:{frames.start}", "--to", f"frame:{frames.stop}"
    run(old_bin, "export", bundles[0], *interval)
    if has_incidents := "/v1/incidents" in rehearsal.get_json("/openapi.json")["paths"]:
        incident_id = rehearsal.get_json("/v1/incidents")["incidents"][0]["id"]
        run(old_bin, "incidents", "acknowledge", incident_id, "--note", "visited")
        bundles.append(directory / "incident.evidence.jsonl")
        run(old_bin, "export", bundles[1], "--incident", incident_id)
    history = rehearsal.read_history(frames, incident_id)

    # The receivers acknowledge frames that no aggregator requests, and then become unreachable.
    rehearsal.signal_role("aggregator", signal.SIGSTOP)
    time.sleep(5)
    outage_end_frame = get_current_frame()
    rehearsal.signal_role("receiver", signal.SIGSTOP)
    rehearsal.signal_role("aggregator", signal.SIGCONT)
    wait_until(lambda: rehearsal.get_end_frame() >= outage_end_frame, 120)
    outage = rehearsal.list_maps(range(frames.stop, outage_end_frame))
    open_count = sum(item["status"] == "insufficient" for item in outage)
    assert open_count
    run(old_bin, "backup", cluster, directory / "maps.backup")
    kill_group(old_cluster)

    if not has_incidents:
        run(NEW_BIN, "certify", cluster)
    if is_restored:
        for path in (cluster / "data").glob("[hg]*"):
            shutil.rmtree(path)
        for number in range(HOLDER_COUNT):
            run(NEW_BIN, "restore", cluster, directory / "maps.backup", "--holder", number)
    rehearsal.start_process("new", NEW_BIN / "spectrum-watch", "up", cluster)
    rehearsal.get_json("/v1/status")
    all_frames = range(first_frame, get_current_frame() + 100)
    rehearsal.wait_for_maps(all_frames)
    check_subset(history, rehearsal.read_history(frames, incident_id))
    bundles.append(directory / "new.evidence.jsonl")
    run(NEW_BIN, "export", bundles[-1], *interval[:3], f"frame:{all_frames.stop}")
    for path in bundles:
        is_signed = has_incidents and path != bundles[-1]
        run(NEW_BIN, "verify", path, *[] if is_signed else ["--allow-unsigned"])

    kill_group(old_radios)
    rehearsal.start_client("new-subscriber", NEW_BIN, "subscriber", *rehearsal.list_urls())
    time.sleep(3)  # The receivers accept another radio once the old link has timed out.
    rehearsal.start_client("new-radios", NEW_BIN, "radios", cluster)
    frame = int(wait_until(lambda: rehearsal.read_output("new-radios"), 120)) + 20
    rehearsal.wait_for_maps(range(frame, frame + 40))
    wait_until(lambda: f"{frame + 39} ok" in rehearsal.read_output("new-subscriber"))
    # It ends at the first map with the reason `radio_silent`, or if a restore changes the chain.
    assert is_restored or f"{all_frames[-1]} " in rehearsal.read_output("old-subscriber")
    print(f"All {len(all_frames)} frames have their maps; {open_count} awaited recovery.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_environment", type=Path)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--base-port", type=int, required=True)
    parser.add_argument("--restore", action="store_true", help="Keep only the holders' backup.")
    options = parser.parse_args()
    options.directory.mkdir(parents=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as exit_stack:
        rehearse_upgrade(
            Rehearsal(options.directory, exit_stack),
            options.old_environment / "bin",
            options.base_port,
            options.restore,
        )
