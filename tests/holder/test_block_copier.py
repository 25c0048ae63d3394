"""A new holder copies stored blocks from two peers, on real databases."""

import shutil
import sqlite3
from contextlib import closing
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from benchmarks.history_writer import write_history
from spectrum_watch.configuration import Role
from spectrum_watch.holder import block_copier, machine
from spectrum_watch.holder.store import DATABASE_NAME, SqliteStore
from spectrum_watch.protocol.cuts import Cut, SavedCut, encode_truncation_item
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.reads import Read, ReadForm, Segment
from spectrum_watch.protocol.records import encode_record
from spectrum_watch.protocol.replication import Commit, Prepare, Synchronize
from spectrum_watch.replication.blocks import decode_block
from tests.holder.logs import CONFIGURATION, GENESIS, generate_records
from tests.holder.test_machine import EPOCH, LEADER

NEW, *PEERS = NODES = CONFIGURATION.list_nodes(Role.HOLDER)
BLOCK_COUNT = 12
RECORDS = generate_records(512 * BLOCK_COUNT + 5)


@pytest.fixture(autouse=True)
def _short_copies(monkeypatch):
    monkeypatch.setattr(block_copier, "MIN_LAG_BLOCK_COUNT", 1)
    monkeypatch.setattr(machine, "MAX_COPY_BYTES", 200_000)


def copy_log(directory, records=RECORDS, edit_peer=None, deliver=lambda message: message):
    """Return the new holder, having checked its blocks, and how many segments it has decoded."""
    paths, holders, now = {node: directory / str(node) for node in NODES}, {}, 0.0
    paths[NEW].mkdir(), paths[PEERS[0]].mkdir()
    write_history(CONFIGURATION, paths[PEERS[0]], records)
    shutil.copytree(paths[PEERS[0]], paths[PEERS[1]])
    if edit_peer:
        with closing(sqlite3.connect(paths[PEERS[0]] / DATABASE_NAME)) as database, database:
            database.execute(edit_peer, (GENESIS.frame + 1024,))
    stores = {node: SqliteStore(paths[node] / DATABASE_NAME, GENESIS) for node in NODES}
    log, segment_count = LogWindow(GENESIS, map(encode_record, records)), 0
    for node in NODES:
        holders[node] = holder = machine.Holder(CONFIGURATION, node, stores[node], float, Random(0))
        for peer in {LEADER, *NODES} - {node}:
            holder.handle_connect(peer, now)
        holder.handle_message(LEADER, Prepare(EPOCH, 1, 0, 0.15, False, 3), now)
        holder.advance(now)
        if node != NEW:
            ((_, promise),) = holder.outbox
            holder.handle_message(LEADER, Synchronize(EPOCH, promise.nonce, log.end, []), now)
        holder.handle_message(LEADER, Commit(log.end), now)
    while holders[NEW].log.window.saved != log.end or holders[NEW].log.is_dirty:
        now += 0.01
        assert now < 30
        for node, holder in holders.items():
            holder.advance(now)
            for peer, message in holder.outbox:
                if peer in holders and (message := deliver(message)):
                    segment_count += peer == NEW and type(message) is Segment
                    holders[peer].handle_message(node, message, now)
            holder.outbox.clear()
    for offset in range(0, 512 * (BLOCK_COUNT - 1), 512):
        block = stores[NEW].read_block(GENESIS.frame + offset)
        assert decode_block(block) == log.records[offset : offset + 512]
    return holders[NEW], segment_count


def test_new_holder_decodes_only_the_end_of_the_log(tmp_path):
    assert copy_log(tmp_path)[1] <= 2


def test_block_that_is_damaged_at_one_peer_is_not_copied(tmp_path):
    copy_log(tmp_path, edit_peer="UPDATE blocks SET data = zeroblob(40000) WHERE frame = ?")


@pytest.mark.parametrize("index", [100, 600, 1100, 2600])
def test_cut_in_a_copied_block_is_found(tmp_path, index):
    frame = GENESIS.frame + 50
    attachments = (encode_truncation_item(Cut(frame, frame, b"", (frame,))),)
    records = [*RECORDS]
    records[index] = replace(records[index], attachments=attachments)
    assert copy_log(tmp_path, records)[0].log.cut == SavedCut(frame, frame, GENESIS.frame + index)


class ReleasedRead(Message, frozen=True, tag=41):
    request_id: int
    frame: int


def test_peers_of_the_previous_release_supply_records_instead(tmp_path):
    def drop_form(message):
        if type(message) is not Read:
            return message
        read = msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=ReleasedRead)
        return Read(read.request_id, read.frame, ReadForm.RECORDS)

    assert copy_log(tmp_path, deliver=drop_form)[1] >= BLOCK_COUNT
