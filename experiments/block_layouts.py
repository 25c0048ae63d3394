"""Compare block layouts and sizes for saved maps. See journal/decisions/map-log/record-store.md.

python -m experiments.block_layouts
"""

import timeit

import msgspec
import zstandard

from benchmarks.history import generate_records as generate_scenario
from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.records import encode_record
from spectrum_watch.protocol.replication import Position
from spectrum_watch.replication.blocks import decode_block, encode_block
from tests.holder.logs import generate_records

FIRST_FRAME = 180_000_000_000


def compare_layouts(name: str, records: list[bytes]) -> None:
    start = Position(FIRST_FRAME, bytes(32))
    end = LogWindow(start, records).end
    rows, block = msgspec.msgpack.encode(records), encode_block(start, end, records)
    sizes = [len(rows), zstandard.compress(rows, 3), zstandard.compress(rows, 19), block.data]
    sizes[1:] = map(len, sizes[1:])
    steps = lambda: encode_block(start, end, records), lambda: decode_block(block)
    times = [1000 * min(timeit.repeat(step, number=1, repeat=9)) for step in steps]
    cells = [size / len(records) for size in sizes] + times
    print(f"{name:10}{len(records):7}", *(f"{cell:10.1f}" for cell in cells))


def main() -> None:
    titles = "plain B", "zstd 3 B", "zstd 19 B", "columns B", "encode ms", "decode ms"
    print(f"{'traffic':10}{'records':>7}", *(f"{title:>10}" for title in titles))
    samples = {name: generate_scenario(name, 800, FIRST_FRAME) for name in ("mixed", "hopping")}
    samples["uniform"] = generate_records(2048, FIRST_FRAME)
    for name, records in samples.items():
        for count in (128, 512, 2048):
            compare_layouts(name, [encode_record(record) for record in records[:count]])


if __name__ == "__main__":
    main()
