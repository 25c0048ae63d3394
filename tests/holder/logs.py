"""Generated records and stores for the holder's tests."""

from random import Random

from benchmarks.history_writer import write_history
from spectrum_watch.holder.store import get_genesis
from spectrum_watch.protocol.bitmaps import convert_to_ranges
from spectrum_watch.protocol.records import Exclusion, MapRecord, Status, encode_record
from tests.simulator.cluster import create_configuration

CONFIGURATION = create_configuration(holder_count=3, coordinator_count=2)
GENESIS = get_genesis(CONFIGURATION)


def partition_roster(receiver_count, late_ids):
    """Return a record's `contributors` and `excluded`."""
    late = sum(1 << number for number in late_ids)
    contributors = convert_to_ranges(((1 << receiver_count) - 1) & ~late)
    return contributors, ((Exclusion.LATE, convert_to_ranges(late)),)


def generate_records(count, first_frame=GENESIS.frame, seed=0):
    """Return maps of 20 channels that all hop, with independent scores and 5 late receivers."""
    random = Random(seed)
    return [
        MapRecord(
            frame,
            1,
            Status.OK,
            *partition_roster(800, random.sample(range(800), 5)),
            channels=tuple(sorted(random.sample(range(4096), 20))),
            score_tenths=tuple(random.randrange(80, 9000) for _ in range(20)),
            supporter_counts=tuple(random.randrange(100, 800) for _ in range(20)),
            residual_level_tenths_db=random.randrange(-5, 5),
            iterations=random.randrange(2, 6),
        )
        for frame in range(first_frame, first_frame + count)
    ]


def create_history(directory, count):
    """Write `count` saved maps into `directory`, and return their bytes."""
    records = generate_records(count)
    write_history(CONFIGURATION, directory, records)
    return [encode_record(record) for record in records]
