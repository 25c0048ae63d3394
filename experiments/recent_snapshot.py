"""Start a new gateway's index from a recent snapshot, for which no truncation was ordered.

    python -m experiments.recent_snapshot answers DIRECTORY [SEED_COUNT]
    python -m experiments.recent_snapshot cost DIRECTORY [SCENARIO]

`answers` compares such an index with a full rebuild. `cost` measures the snapshot of consecutive
10 ms maps, and the growth of the incidents in it. See journal/decisions/map-log/new-nodes.md.
"""

import shutil
import sqlite3
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import replace
from functools import partial
from itertools import chain, count
from pathlib import Path
from random import Random
from unittest.mock import patch

from benchmarks.history import CHUNK_FRAMES, generate_records
from benchmarks.retention import RECEIVER_COUNT, GeneratedCluster, create_past_cluster
from spectrum_watch import api
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.history import indexer, pruning
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.history.database import FILE_NAME, open_writer, write_position
from spectrum_watch.gateway.history.pruning import delete_rows, find_needed_frame
from spectrum_watch.gateway.history.snapshots import write_snapshot
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.holder.store import SqliteStore, get_genesis
from spectrum_watch.protocol.cuts import NO_CUT
from tests.gateway import test_incident_properties as properties
from tests.gateway.test_history import build_index, create_reader
from tests.gateway.test_incident_rules import add_frames
from tests.gateway.test_snapshots import collect_answers, update_index

HOUR_FRAMES = 360_000
REGROUPING_TABLES = {
    *("incident_blocks", "incident_revisions", "area_claims"),
    *("recovered_maps", "outages", "unrecoverable", "uncertain_alerts"),
}
"""With these and the incidents' unmerged parts, an old block can be grouped again."""


def prune_index(reader: LogReader, frame: int, can_regroup: bool) -> None:
    """Delete the rows that a snapshot for the queries from `frame` on omits."""
    reader = replace(reader, masks_errors=True)
    with open_writer(reader.data_directory) as database, ExitStack() as stack:
        if can_regroup:
            conditions = dict.fromkeys(REGROUPING_TABLES, "false")
            stack.enter_context(patch.dict(pruning._CONDITIONS, conditions))
            stack.enter_context(patch.object(pruning, "merge_parts"))
        position = indexer.load_position(reader, database)
        position.retention.pruned_frame = find_needed_frame(reader, database, frame)
        position.retention.cut = NO_CUT._replace(oldest_frame=frame)  # Where reports start.
        with database:
            delete_rows(database, reader.configuration.band, position.retention.pruned_frame)
            write_position(database, position)


def compare_answers(directory: Path, seed: int, can_regroup: bool) -> dict[str, list[str]]:
    """Return the answers that differ, after actions on current ids and then on merged ones."""

    def create_directory(name: str) -> Path:
        return Path(tempfile.mkdtemp(prefix=name, dir=directory))

    twins = properties.Twins(seed, (100, 1000)[seed % 2], True, create_directory)
    log, generator, differences = twins.log, Random(seed), {}
    add_frames(log, 3000, [7])
    recent = update_index(create_reader(log, create_directory("recent")))
    prune_index(recent, frame := log.end_frame - 100, can_regroup)
    whole_directory, current_ids = create_directory("whole"), {x["id"] for x in twins.incidents}
    for name, ids in ("current", current_ids), ("merged", twins.served_ids - current_ids):
        for incident_id in generator.sample(sorted(ids), min(len(ids), 10)):
            action = incident_id, api.IncidentAction("acknowledge", "later")
            log.append(attachments=[encode_attachment(incident_action=action)])
        add_frames(log, 1500, [7, 20])
        expected = collect_answers(build_index(log, whole_directory), frame)
        try:
            answers = collect_answers(update_index(recent), frame)
            differences[name] = [key for key in expected if answers[key] != expected[key]]
        except (UnavailableError, TypeError, AssertionError) as error:
            differences[name] = [f"failure: {type(error).__name__}"]
    return differences


def count_differences(directory: Path, seed_count: str = "40") -> None:
    seeds = range(int(seed_count))
    for can_regroup in False, True:
        with ProcessPoolExecutor(4) as pool:
            results = pool.map(partial(compare_answers, directory, can_regroup=can_regroup), seeds)
            counts = Counter((name, *keys) for item in results for name, keys in item.items())
        for (name, *keys), total in sorted(counts.items()):
            outcome = ", ".join(keys) or "equal"
            print(f"{can_regroup=}, actions on {name} ids: {outcome} in {total} seeds", flush=True)


def measure_snapshot(reader: LogReader, kept_frame_count: int, can_regroup: bool = False) -> None:
    copy = replace(reader, data_directory=reader.data_directory.with_name("copy"))
    shutil.copytree(reader.data_directory, copy.data_directory)
    prune_index(copy, reader.get_end_frame() - 1 - kept_frame_count, can_regroup)
    with closing(sqlite3.connect(copy.data_directory / FILE_NAME)) as database:
        (incident_count,) = database.execute("SELECT count(*) FROM incidents").fetchone()
        write_snapshot(database, path := copy.data_directory / "snapshot.zst")
    plain_size = path.with_name("snapshot.sqlite3").stat().st_size
    print(
        f"  with the rows of {kept_frame_count:,} maps, {can_regroup=}: "
        f"{incident_count:,} incidents, {plain_size:,} bytes, {path.stat().st_size:,} compressed",
        flush=True,
    )
    shutil.rmtree(copy.data_directory)


def measure_cost(directory: Path, scenario: str = "mixed") -> None:
    cluster = create_past_cluster(directory, 1, 10_000)
    first_frame = cluster.configuration.first_frame
    chunks = (
        generate_records(scenario, RECEIVER_COUNT, n) for n in count(first_frame, CHUNK_FRAMES)
    )
    with closing(SqliteStore(directory / "log", get_genesis(cluster.configuration))) as store:
        generated = GeneratedCluster(cluster, store, chain.from_iterable(chunks))
        generated.append_maps(1, (encode_attachment(licences=[api.Licence("1", "", 0, 1e8)]),))
        for step in range(1, 5):
            generated.append_maps(HOUR_FRAMES // 3)
            start_time = time.process_time()
            generated.update_index()
            rate = HOUR_FRAMES / 3 / (time.process_time() - start_time)
            print(f"{20 * step} minutes, indexed at {rate:,.0f} maps per CPU second:")
            measure_snapshot(generated.reader, 0)
            measure_snapshot(generated.reader, 0, can_regroup=True)
        measure_snapshot(generated.reader, HOUR_FRAMES)


def main() -> None:
    command, directory, *arguments = sys.argv[1:]
    Path(directory).mkdir(parents=True, exist_ok=True)
    {"answers": count_differences, "cost": measure_cost}[command](Path(directory), *arguments)


if __name__ == "__main__":
    main()
