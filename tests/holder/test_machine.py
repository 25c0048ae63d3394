"""One holder on a real database, driven by messages. tests/simulator covers the protocol."""

import errno
import os
import resource
import sqlite3
from contextlib import closing
from random import Random
from unittest.mock import MagicMock

import pytest

from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.errors import InputError
from spectrum_watch.holder.machine import Holder
from spectrum_watch.holder.store import DATABASE_NAME, SqliteStore, StoreError
from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.reads import (
    EndQuery,
    EndReport,
    HolderStatus,
    Read,
    Segment,
    Subscribe,
)
from spectrum_watch.protocol.records import encode_record
from spectrum_watch.protocol.replication import (
    Accepted,
    Append,
    ChainQuery,
    ChainReply,
    Commit,
    Prepare,
    Probe,
    Refused,
    Synchronize,
)
from spectrum_watch.replication.blocks import encode_block
from tests.holder.logs import CONFIGURATION, GENESIS, create_history, generate_records
from tests.simulator.cluster import create_configuration

LEADER, GATEWAY = NodeId(Role.COORDINATOR, 0), NodeId(Role.GATEWAY, 0)
NODE, PEER = NodeId(Role.HOLDER, 0), NodeId(Role.HOLDER, 1)
EPOCH = (1, 7)
LOG = LogWindow(GENESIS, map(encode_record, generate_records(3)))


class Driver:
    def __init__(self, directory, configuration=CONFIGURATION, seed=0):
        self.store = SqliteStore(directory / DATABASE_NAME, GENESIS)
        self.holder = Holder(configuration, NODE, self.store, lambda: 0.0, Random(seed))
        self.now, self.status = 0.0, None
        for peer in (LEADER, GATEWAY, PEER):
            self.holder.handle_connect(peer, self.now)

    def exchange(self, peer, *messages):
        """Deliver `messages` 0.3 s later, and return every reply except the status."""
        self.now += 0.3
        for message in messages:
            self.holder.handle_message(peer, message, self.now)
        while self.holder.advance(self.now) <= self.now:
            pass
        self.confirm_positions()
        replies = [message for _, message in self.holder.outbox]
        self.holder.outbox.clear()
        self.status = next(item for item in replies if type(item) is HolderStatus)
        return [item for item in replies if item is not self.status]

    def confirm_positions(self):
        """Answer each `ChainQuery` as a peer with the same log."""
        for item in [item for item in self.holder.outbox if type(item[1]) is ChainQuery]:
            self.holder.outbox.remove(item)
            self.holder.handle_message(PEER, ChainReply(item[1].position, True), self.now)

    def synchronize(self, records=()):
        promise = self.exchange(LEADER, Prepare(EPOCH, 1, 0, 0.15, False, 3))[0]
        return self.exchange(LEADER, Synchronize(EPOCH, promise.nonce, promise.saved, [*records]))


def test_only_saved_records_are_served(tmp_path):
    driver = Driver(tmp_path)
    assert driver.synchronize(LOG.records) == [Accepted(EPOCH, LOG.end)]
    assert driver.exchange(GATEWAY, Subscribe(), Read(1, GENESIS.frame)) == [Segment(1, b"", [])]
    pushed = driver.exchange(LEADER, Commit(LOG.positions[2]))
    assert pushed == [Segment(0, GENESIS.hash, LOG.records[:2])]
    assert driver.exchange(GATEWAY, Read(2, GENESIS.frame + 1), Read(3, 0)) == [
        Segment(2, LOG.positions[1].hash, LOG.records[1:2]),
        Segment(3, b"", []),
    ]


def test_commit_is_pushed_before_the_next_fsync(tmp_path):
    driver = Driver(tmp_path)
    driver.synchronize(LOG.records[:1])
    driver.exchange(GATEWAY, Subscribe())
    holder = driver.holder
    holder.handle_message(LEADER, Commit(LOG.positions[1]), driver.now)
    holder.handle_message(LEADER, Append(EPOCH, LOG.positions[1], LOG.records[1:]), driver.now)
    assert holder.advance(driver.now) == driver.now
    assert [type(message) for _, message in holder.outbox] == [Segment]
    assert driver.store.load()[0].end == LOG.positions[1]
    holder.advance(driver.now)
    assert holder.outbox[-1] == (LEADER, Accepted(EPOCH, LOG.end))
    assert driver.store.load()[0].end == LOG.end


def test_restarted_holder_keeps_its_promise_and_waits_for_its_nonce(tmp_path):
    first = Driver(tmp_path)
    first.synchronize(LOG.records[:2])
    first.store.close()
    driver = Driver(tmp_path, seed=1)
    assert driver.exchange(LEADER, Prepare((1, 6), 1, 0, 0.15, False, 3)) == [Refused(EPOCH)]
    assert not driver.exchange(
        LEADER,
        Append(EPOCH, LOG.positions[2], LOG.records[2:]),
        Synchronize(EPOCH, first.holder.acceptor.nonce, GENESIS, LOG.records),
        Commit(LOG.positions[1]),
    )
    assert driver.exchange(GATEWAY, Subscribe(), Read(1, GENESIS.frame)) == [Segment(1, b"", [])]
    assert driver.status.recovering


def test_file_size_limit_stops_acknowledgements_until_it_is_lifted(tmp_path):
    driver = Driver(tmp_path)
    driver.synchronize(LOG.records[:1])
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (4096, limits[1]))
    try:
        replies = driver.exchange(LEADER, Append(EPOCH, LOG.positions[1], LOG.records[1:2]))
        replies += driver.exchange(LEADER, Append(EPOCH, LOG.positions[2], LOG.records[2:]))
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert replies == []
    assert driver.status.problem.startswith("cannot write")
    driver.exchange(LEADER)
    assert driver.synchronize(LOG.records) == [Accepted(EPOCH, LOG.end)]
    assert driver.status.problem is None
    assert driver.store.load()[1].records == LOG.records


def test_holder_starts_on_a_full_disk_and_reports_its_log(tmp_path):
    records = create_history(tmp_path, 600)
    prepare = Prepare(EPOCH, 1, 0, 0.15, False, 3)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        driver = Driver(tmp_path)
        (promise,) = driver.exchange(LEADER, prepare) + driver.exchange(LEADER, prepare)
        driver.exchange(LEADER, Commit(promise.saved))
        replies = driver.exchange(PEER, Read(1, GENESIS.frame))
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert (promise.is_writable, promise.end) == (False, LogWindow(GENESIS, records).end)
    assert replies == [Segment(1, GENESIS.hash, records[:512])]
    driver.exchange(LEADER)
    assert driver.synchronize() == [Accepted(EPOCH, promise.end)]


def test_truncated_database_is_quarantined_and_fetched_again(tmp_path):
    records = create_history(tmp_path, 600)
    path = tmp_path / DATABASE_NAME
    truncated = path.read_bytes()[:20_000]
    path.write_bytes(truncated)
    driver = Driver(tmp_path)
    assert [item.read_bytes() for item in tmp_path.glob("corrupt-*/*.sqlite")] == [truncated]
    end = LogWindow(GENESIS, records).end
    assert driver.exchange(LEADER, Commit(end)) == [Read(0, GENESIS.frame)]
    driver.exchange(PEER, Segment(0, GENESIS.hash, records))
    assert driver.store.load()[0].saved == end


def test_corrupt_database_without_a_second_copy_stays_in_place(tmp_path):
    (tmp_path / DATABASE_NAME).write_bytes(b"not a database" * 99)
    with pytest.raises(InputError, match="restore it from a backup"):
        Driver(tmp_path, create_configuration(holder_count=1, coordinator_count=1))
    assert not list(tmp_path.glob("corrupt-*"))


def test_damaged_block_is_repaired_only_from_matching_records(tmp_path):
    records = create_history(tmp_path, 600)
    with closing(sqlite3.connect(tmp_path / DATABASE_NAME)) as connection, connection:
        connection.execute("UPDATE blocks SET data = zeroblob(99)")
    driver = Driver(tmp_path)
    driver.synchronize()
    read = Read(1, GENESIS.frame + 5)
    assert driver.exchange(GATEWAY, read) == [Segment(1, b"", []), Read(0, GENESIS.frame)]
    driver.exchange(PEER, Segment(0, bytes(32), records))
    assert "damaged" in driver.status.problem
    driver.exchange(PEER, Segment(0, GENESIS.hash, records[:100]))
    driver.exchange(PEER, Segment(0, LogWindow(GENESIS, records[:90]).end.hash, records[90:]))
    assert driver.exchange(GATEWAY, read) == [Segment(1, GENESIS.hash, records[:512])]
    assert driver.status.problem is None


def test_damaged_block_is_repaired_without_a_reader(tmp_path):
    records = create_history(tmp_path, 1100)
    with closing(sqlite3.connect(tmp_path / DATABASE_NAME)) as connection, connection:
        connection.execute("UPDATE blocks SET data = zeroblob(99) WHERE frame > ?", [GENESIS.frame])
    start = LogWindow(GENESIS, records[:512]).end
    driver = Driver(tmp_path)
    driver.synchronize()
    assert Read(0, start.frame) in [reply for _ in range(3) for reply in driver.exchange(LEADER)]
    assert not driver.holder.counters["completed_scrubs"]
    driver.exchange(PEER, Segment(0, start.hash, records[512:]))
    for _ in range(3):
        assert not driver.exchange(LEADER)
    assert driver.status.counters["completed_scrubs"] == 1
    assert driver.status.problem is None


def test_coordinator_with_another_holder_count_is_ignored_and_reported(tmp_path):
    driver = Driver(tmp_path)
    assert not driver.exchange(LEADER, Probe(0, True, 5), Prepare(EPOCH, 1, 0, 0.15, False, 5))
    assert "coordinator-0, whose cluster.toml lists 5 holders instead of 3" in driver.status.problem


def test_holder_count_that_no_coordinator_shared_can_be_corrected(tmp_path):
    driver = Driver(tmp_path, create_configuration(holder_count=6, coordinator_count=1))
    driver.holder.log.flush()
    driver = Driver(tmp_path)
    driver.synchronize()
    assert not driver.holder.recovering and driver.store.load()[0].holder_count == 3


def test_holder_refuses_to_start_with_another_holder_count(tmp_path):
    Driver(tmp_path, create_configuration(holder_count=5, coordinator_count=1)).exchange(
        LEADER, Prepare(EPOCH, 1, 0, 0.15, False, 5)
    )
    with pytest.raises(InputError, match=r"lists 3 holders, but .* was created with 5"):
        Driver(tmp_path)


@pytest.mark.parametrize("failed_read_count", [1, 2, 4])
def test_read_errors_keep_the_database(tmp_path, monkeypatch, failed_read_count):
    """SQLite reports EIO as "database disk image is malformed"."""
    records = create_history(tmp_path, 600)
    driver = Driver(tmp_path)
    driver.synchronize()
    failures = iter(range(failed_read_count))

    def inject_failures(function, error):
        def call_function(*arguments):
            if next(failures, None) is not None:
                raise error
            return function(*arguments)

        return call_function

    execute = inject_failures(driver.store._connection.execute, sqlite3.DatabaseError("malformed"))
    monkeypatch.setattr(driver.store, "_connection", MagicMock(execute=execute))
    monkeypatch.setattr(os, "pread", inject_failures(os.pread, OSError(errno.EIO, "I/O error")))
    replies = driver.exchange(GATEWAY, Read(1, GENESIS.frame), Read(2, GENESIS.frame))
    assert bool(replies[0].records) == (failed_read_count <= 2)
    assert replies[1].records == records[:512]
    assert not list(tmp_path.glob("corrupt-*"))


def test_continuous_writes_starve_neither_reads_nor_compaction(tmp_path):
    log = LogWindow(GENESIS, map(encode_record, generate_records(610)))
    driver = Driver(tmp_path)
    driver.synchronize(log.records[:600])
    holder = driver.holder
    holder.handle_message(GATEWAY, Read(1, GENESIS.frame), driver.now)
    for index in range(600, 610):
        driver.now += 0.01
        position = log.positions[index]
        for message in Commit(position), Append(EPOCH, position, [log.records[index]]):
            holder.handle_message(LEADER, message, driver.now)
        holder.advance(driver.now)
    driver.confirm_positions()
    assert (GATEWAY, Segment(1, GENESIS.hash, log.records[:512])) in holder.outbox
    assert driver.store.load()[0].start == log.positions[512]


def test_no_hop_of_a_block_read_waits_for_a_due_fsync(tmp_path):
    log = LogWindow(GENESIS, map(encode_record, generate_records(610)))
    driver = Driver(tmp_path)
    driver.synchronize(log.records[:600])
    driver.exchange(GATEWAY, Subscribe())
    driver.exchange(LEADER, Commit(log.positions[599]))
    driver.exchange(LEADER)
    holder, end = driver.holder, log.positions[512]
    hops = [
        (GATEWAY, Read(1, GENESIS.frame), (PEER, ChainQuery(end))),
        (PEER, ChainQuery(end), (PEER, ChainReply(end, True))),
        (PEER, ChainReply(end, True), (GATEWAY, Segment(1, GENESIS.hash, log.records[:512]))),
    ]
    for index, (peer, request, expected) in enumerate(hops, 600):
        driver.now += 0.1
        position, released = log.positions[index], []
        for message in Commit(position), Append(EPOCH, position, [log.records[index]]):
            holder.handle_message(LEADER, message, driver.now)
        holder.handle_message(peer, request, driver.now)
        while holder.advance(driver.now) and holder.log.is_dirty:
            released += holder.outbox
            holder.outbox.clear()
        holder.outbox.clear()
        assert expected in released


@pytest.mark.parametrize("is_match", [None, False])
def test_peer_that_is_blocked_on_its_disk_counts_as_one_that_cannot_tell(tmp_path, is_match):
    records = create_history(tmp_path, 600)
    driver = Driver(tmp_path)
    driver.synchronize()
    driver.exchange(LEADER)
    holder, other_peer = driver.holder, NodeId(Role.HOLDER, 2)
    assert holder.counters["completed_scrubs"]
    holder.handle_connect(other_peer, driver.now)
    holder.handle_message(GATEWAY, Read(1, GENESIS.frame), driver.now)
    holder.advance(driver.now)
    position = next(item.position for _, item in holder.outbox if type(item) is ChainQuery)
    holder.handle_message(other_peer, ChainReply(position, is_match), driver.now)
    holder.advance(driver.now + 0.9)
    assert not any(type(item) is Segment for _, item in holder.outbox)
    holder.advance(driver.now + 1.1)
    (segment,) = [item for _, item in holder.outbox if type(item) is Segment]
    assert segment.records == (records[:512] if is_match is None else [])


@pytest.mark.parametrize("is_forged", [False, True])
def test_holder_without_peers_verifies_its_blocks_again_after_an_edit(tmp_path, is_forged):
    records = create_history(tmp_path, 1600)
    driver, read = Driver(tmp_path), Read(1, GENESIS.frame)
    driver.synchronize()
    driver.holder.handle_disconnect(PEER, driver.now)
    for _ in range(4):
        driver.exchange(LEADER)
    expected = [Segment(1, GENESIS.hash, records[:512])]
    assert driver.exchange(GATEWAY, read) == expected
    written = list(map(encode_record, generate_records(1024, seed=9))) if is_forged else records
    positions = LogWindow(GENESIS, written).positions
    blocks = [
        encode_block(positions[index], positions[index + 512], written[index : index + 512])
        for index in (0, 512)
    ]
    with closing(SqliteStore(tmp_path / DATABASE_NAME, GENESIS)) as editor:
        editor.write(editor.load()[0], blocks, [])
    assert driver.exchange(GATEWAY, read) == ([Segment(1, b"", [])] if is_forged else expected)
    for _ in range(4):
        driver.exchange(LEADER)
    assert driver.holder.counters["corrupt_databases"] == is_forged
    assert (driver.exchange(GATEWAY, read) == expected) != is_forged


def test_log_end_is_confirmed_only_under_a_leader_and_without_lag(tmp_path):
    driver, query = Driver(tmp_path), EndQuery(1.0)
    assert not driver.exchange(GATEWAY, query)
    driver.synchronize()
    assert driver.exchange(GATEWAY, query) == [EndReport(1.0, GENESIS.frame, False)]
    driver.exchange(LEADER, Prepare(EPOCH, 3, 2, 60, False, 3))
    assert driver.exchange(GATEWAY, query) == [EndReport(1.0, GENESIS.frame, True)]
    driver.exchange(LEADER, Commit(LOG.end))
    assert EndReport(1.0, GENESIS.frame, False) in driver.exchange(GATEWAY, query)


def test_scrub_continues_after_an_unreadable_block(tmp_path, monkeypatch):
    create_history(tmp_path, 1100)
    with closing(sqlite3.connect(tmp_path / DATABASE_NAME)) as connection, connection:
        connection.execute("UPDATE blocks SET data = zeroblob(99) WHERE frame > ?", [GENESIS.frame])
    driver = Driver(tmp_path)
    read_block = driver.store.read_block

    def fail_first_block(frame):
        if frame < GENESIS.frame + 512:
            raise StoreError("disk I/O error")
        return read_block(frame)

    monkeypatch.setattr(driver.store, "read_block", fail_first_block)
    driver.synchronize()
    for _ in range(3):
        driver.exchange(LEADER)
    assert driver.holder.counters["damaged_blocks"] == 1
