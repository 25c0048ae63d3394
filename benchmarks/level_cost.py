"""What levels and checkpoints add to the log of a stopped cluster, and to a receiver's uplink.

python -m benchmarks.level_cost CLUSTER_DIRECTORY
"""

import sys
from collections import Counter
from contextlib import closing

from msgspec.structs import replace

from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.holder.store import DATABASE_NAME, SqliteStore, get_genesis
from spectrum_watch.protocol.framing import encode_message
from spectrum_watch.protocol.levels import MAX_SEGMENT_COUNT, LevelAnswer
from spectrum_watch.protocol.records import Status, decode_record, encode_record
from spectrum_watch.replication.blocks import decode_block, encode_block

VARIANTS = {
    "whole": {},
    "no levels": {"levels": b""},
    "neither": {"levels": b"", "checkpoint": b""},
}


def main() -> None:
    cluster = Cluster.load(sys.argv[1])
    position = get_genesis(cluster.configuration)
    path = cluster.get_data_directory(NodeId(Role.HOLDER, 0)) / DATABASE_NAME
    sizes, map_count = Counter[str](), 0
    with closing(SqliteStore(path, position)) as store:
        state, _ = store.load()
        while position.frame < state.start.frame:
            block = store.read_block(position.frame)
            records, position = list(map(decode_record, decode_block(block))), block.end
            map_count += sum(record.status is not Status.INSUFFICIENT for record in records)
            for name, fields in VARIANTS.items():
                encoded = [encode_record(replace(record, **fields)) for record in records]
                sizes[name] += len(encode_block(block.start, block.end, encoded).data)
    print(
        f"{map_count:,} maps, bytes each:", {k: round(v / map_count, 1) for k, v in sizes.items()}
    )
    answer = LevelAnswer(position.frame, [-300] * MAX_SEGMENT_COUNT)
    print(f"uplink: at most {len(encode_message(answer))} bytes a second")


if __name__ == "__main__":
    main()
