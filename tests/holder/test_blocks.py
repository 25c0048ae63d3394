import pytest
import zstandard
from hypothesis import given
from hypothesis import strategies as st
from msgspec.msgpack import encode

from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.bitmaps import convert_to_ranges
from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.records import (
    Exclusion,
    MapRecord,
    Status,
    decode_record,
    encode_record,
)
from spectrum_watch.replication.blocks import (
    MAX_BLOCK_BYTES,
    MAX_DECOMPRESSED_BYTES,
    Block,
    DamagedBlockError,
    count_block_records,
    decode_block,
    encode_block,
)
from tests.holder.logs import GENESIS, generate_records, partition_roster

COLUMNS = st.lists(st.integers(-9, 5000) | st.integers(-(2**63), 2**64 - 1), max_size=4).map(tuple)


def create_block(records):
    return encode_block(GENESIS, LogWindow(GENESIS, records).end, records)


@given(st.lists(st.tuples(st.integers(1, 10**6), COLUMNS, COLUMNS, COLUMNS), min_size=1))
def test_block_reproduces_any_records(rows):
    records, frame = [], GENESIS.frame
    for count, *columns in rows:
        record = MapRecord(frame, count, Status.OK, ((0, 3),), (), *columns, attachments=(b"x",))
        records.append(encode_record(record))
        frame += count
    assert decode_block(create_block(records)) == records


def test_block_keeps_a_non_minimal_encoding():
    record = encode([GENESIS.frame, 1, 0, [], []])
    assert decode_block(create_block([record])) == [record]


def test_any_changed_byte_is_detected_or_harmless():
    records = [encode_record(record) for record in generate_records(3)]
    block = create_block(records)
    detected_count = 0
    for index in range(len(block.data)):
        data = bytearray(block.data)
        data[index] ^= 0x55
        try:
            assert decode_block(block._replace(data=bytes(data))) == records
        except DamagedBlockError:
            detected_count += 1
    assert detected_count > 0.9 * len(block.data)
    with pytest.raises(DamagedBlockError):
        decode_block(block._replace(data=b""))


def test_deeply_nested_rows_are_damage():
    frames = [zstandard.compress(part) for part in (b"\x91" * 100_000, b"")]
    with pytest.raises(DamagedBlockError):
        decode_block(Block(GENESIS, GENESIS, encode(frames)))


@pytest.mark.parametrize(
    "record",
    [
        encode([GENESIS.frame, 2**48 - 1, 2, [], []]),
        encode([GENESIS.frame, 1, 0, [], [], [], [], [], 0, 0, [], None])[:-1] + b"\x91" * 100_000,
    ],
    ids=["end frame out of range", "deeply nested extra field"],
)
def test_unusable_record_never_enters_the_log(record):
    with pytest.raises(ProtocolError):
        LogWindow(GENESIS, [record])


def test_large_records_end_a_block_early():
    assert count_block_records([bytes(MAX_BLOCK_BYTES // 2)] * 9) == 3
    assert count_block_records([bytes(2 * MAX_BLOCK_BYTES)] * 2) == 1
    assert count_block_records([b"x"] * 9) == 9


@pytest.mark.parametrize("declares_size", [True, False])
def test_oversized_block_is_refused_without_decompressing_it(declares_size):
    compressor = zstandard.ZstdCompressor(write_content_size=declares_size)
    data = encode([compressor.compress(bytes(MAX_DECOMPRESSED_BYTES + 1))])
    with pytest.raises(DamagedBlockError, match=r"would decompress|content size"):
        decode_block(Block(GENESIS, GENESIS, data))


@pytest.mark.parametrize(
    "fields",
    [
        {"score_tenths": (0,) * 32_769},
        {"contributors": ((0, 2**40),)},
        {"excluded": ((0, ()),) * (len(Exclusion) + 1)},
        {"receiver_runs": (6,)},
        {"receiver_runs": (14,), "excluded": ((Exclusion.LATE, ((1, 1),)),)},
        {"receiver_runs": (2**40,)},
        {"attachments": (b"",) * 9},
    ],
)
def test_oversized_record_is_refused(fields):
    record = MapRecord(0, 1, Status.OK, **{"contributors": (), "excluded": ()} | fields)
    with pytest.raises(ProtocolError, match="malformed record"):
        decode_record(encode(record))


@given(st.lists(st.sampled_from([*Exclusion, "contributor", "retired"])))
def test_any_partition_of_the_roster_survives_encoding(states):
    def get_ranges(state):
        return convert_to_ranges(sum((item == state) << n for n, item in enumerate(states)))

    excluded = tuple((reason, get_ranges(reason)) for reason in Exclusion if reason in states)
    fields = 1, Status.OK, get_ranges("contributor"), excluded
    record = MapRecord(9, *fields, recovered=(MapRecord(2, *fields),), levels=b"levels")
    assert decode_record(encode_record(record)) == record


def test_five_interleaved_aggregators_of_10_000_receivers_are_cheap_to_exclude():
    late_ids = [number for number in range(10_000) if number % 80 in (3, 19, 35, 50, 66)]
    fields = 1, Status.OK, *partition_roster(10_000, late_ids)
    records = [encode_record(MapRecord(GENESIS.frame + n, *fields)) for n in range(20)]
    assert len(records[0]) < 1500
    assert len(create_block(records).data) < 20 * len(records)
