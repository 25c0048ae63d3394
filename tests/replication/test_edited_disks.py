"""Holders whose databases were edited so that every checksum and adjacent link still holds."""

from dataclasses import replace

import pytest
from msgspec.structs import replace as replace_fields

from spectrum_watch.holder import checked_reader, machine
from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.reads import HolderStatus, Read, Segment
from spectrum_watch.protocol.records import decode_record, encode_record
from spectrum_watch.replication.blocks import decode_block, encode_block
from tests.replication.test_proposer import LogCluster
from tests.simulator.checkers import liveness
from tests.simulator.cluster import READER

REQUEST_ID = 77


@pytest.fixture
def cluster(monkeypatch):
    """Its `SavedMapChecker` fails if a holder serves or a leader adopts a forged record."""
    monkeypatch.setattr(machine, "BLOCK_RECORD_COUNT", 16)
    monkeypatch.setattr(checked_reader, "SCRUB_BLOCK_INTERVAL_S", 1000)  # As in a long log.
    return LogCluster()


def forge_record(data):
    return encode_record(replace_fields(decode_record(data), channels=(7,)))


def forge_blocks(holder, first_index=2):
    """Replace three blocks by a linked run, and return its first frame.

    The last one's header leads back to the genuine chain, so that only its data gives the run away.
    """
    blocks = dict(holder.store.image.blocks)
    run = sorted(blocks.values())[first_index : first_index + 3]
    start = run[0].start
    for block in run:
        records = list(map(forge_record, decode_block(block)))
        end = block.end if block is run[-1] else LogWindow(start, records).end
        blocks[start.frame], start = encode_block(start, end, records), end
    holder.store.image = replace(holder.store.image, blocks=blocks)
    return run[0].start.frame


def read_records(cluster, holder, frame):
    segments = []
    cluster.world.send_observers[Segment].append(lambda *item: segments.append(item[2]))
    holder.machine.handle_message(READER, Read(REQUEST_ID, frame), cluster.world.now)
    cluster.world.run_for(0.5)
    return [data for item in segments if item.request_id == REQUEST_ID for data in item.records]


def count_quarantines(cluster):
    return [
        holder.machine.counters["corrupt_databases"] for holder in cluster.holders if holder.machine
    ]


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("edited_count", [1, 2])
def test_forged_blocks_are_replaced_instead_of_served(cluster, edited_count, is_restarted):
    edited = cluster.holders[:edited_count]
    for holder in edited:
        frame = forge_blocks(holder)
        if is_restarted:
            cluster.inject_fault(holder, "crash", 0.01)
    cluster.world.run_for(0.3)
    expected = read_records(cluster, cluster.holders[-1], frame)
    assert expected
    for holder in edited:
        read_records(cluster, holder, frame)
        cluster.world.run_for(2)
        assert read_records(cluster, holder, frame) == expected
    assert count_quarantines(cluster) == [1] * edited_count + [0] * (5 - edited_count)


def test_scrub_replaces_a_database_whose_damaged_block_has_a_forged_header(cluster, monkeypatch):
    monkeypatch.setattr(checked_reader, "SCRUB_BLOCK_INTERVAL_S", 0.02)
    cluster.world.processes[READER].stop()
    forge_blocks(holder := cluster.holders[0])
    cluster.inject_fault(holder, "crash", 0.01)
    cluster.world.run_for(3)
    assert count_quarantines(cluster) == [1, 0, 0, 0, 0]
    assert holder.machine.counters["completed_scrubs"]


@pytest.mark.parametrize("is_empty", [False, True])
@pytest.mark.parametrize("edited_index", [1, 2])
def test_holder_that_catches_up_keeps_no_forged_block(cluster, edited_index, is_empty):
    cluster.world.send_observers[Segment].clear()  # Holders check each other's segments themselves.
    cluster.world.processes[READER].stop()
    holder, edited = cluster.holders[0], cluster.holders[edited_index]
    holder.stop()
    if is_empty:
        holder.store.image = holder.store.empty_image
    block_count = len(holder.store.image.blocks)
    cluster.world.run_for(6)
    frame = forge_blocks(edited, max(block_count - 1, 2))
    holder.start()
    cluster.world.run_for(4)
    assert not holder.machine.recovering
    assert holder.machine.log.read_saved(frame) == cluster.holders[-1].machine.log.read_saved(frame)
    assert is_empty or not holder.machine.counters["corrupt_databases"]


def test_conflict_without_a_majority_is_declined_and_reported_until_one_decides(cluster):
    problems = {}
    cluster.world.send_observers[HolderStatus].append(
        lambda sender, _, status: problems.update({sender.number: status.problem})
    )
    for holder in cluster.holders[3:]:
        holder.stop()
    frame = forge_blocks(cluster.holders[0])
    assert not read_records(cluster, cluster.holders[0], frame)
    assert "differ from another holder's" in problems[0]
    assert count_quarantines(cluster) == [0, 0, 0]
    for holder in cluster.holders[3:]:
        holder.start()
    cluster.world.run_for(3)
    assert count_quarantines(cluster) == [1, 0, 0, 0, 0]
    assert not problems[1] and not problems[2]


@pytest.mark.parametrize(("scrub_interval_s", "is_served"), [(1000, False), (0.02, True)])
def test_holder_without_peers_serves_blocks_only_after_its_scrub(
    cluster, monkeypatch, scrub_interval_s, is_served
):
    monkeypatch.setattr(checked_reader, "SCRUB_BLOCK_INTERVAL_S", scrub_interval_s)
    holder, *peers = cluster.holders
    cluster.inject_fault(holder, "crash", 0.01)
    cluster.world.run_for(2)
    for peer in peers:
        peer.stop()
    assert bool(read_records(cluster, holder, cluster.configuration.first_frame)) == is_served


def test_holder_without_peers_serves_no_block_that_changed_after_its_scrub(cluster, monkeypatch):
    """`forge_blocks` changes the disk without a transaction, as a direct write to the file does."""
    monkeypatch.setattr(checked_reader, "SCRUB_BLOCK_INTERVAL_S", 0.02)
    holder, *peers = cluster.holders
    cluster.inject_fault(holder, "crash", 0.01)
    cluster.world.run_for(2)
    for peer in peers:
        peer.stop()
    block = sorted(holder.store.image.blocks.values())[2]
    assert read_records(cluster, holder, block.start.frame) == decode_block(block)
    assert not read_records(cluster, holder, forge_blocks(holder))


def test_holder_without_peers_serves_every_block_that_it_wrote_after_its_scrub(cluster):
    holder, *peers = cluster.holders
    for peer in peers:
        peer.stop()
    for block in holder.store.image.blocks.values():
        assert read_records(cluster, holder, block.start.frame) == decode_block(block)


def test_two_edited_holders_do_not_confirm_each_other_while_the_others_are_frozen(cluster):
    for holder in cluster.holders[:2]:
        cluster.inject_fault(holder, "crash", 0.01)
    cluster.world.run_for(0.5)
    for holder in cluster.holders[:2]:
        frame = forge_blocks(holder)
    for holder in cluster.holders[2:]:
        holder.pause(10)
    assert not read_records(cluster, cluster.holders[0], frame)
    cluster.world.run_for(1)  # `SavedMapChecker` sees what is sent at the timeout.


def test_two_frozen_holders_delay_no_read(cluster):
    for holder in cluster.holders[1:3]:
        holder.pause(10)
    assert read_records(cluster, cluster.holders[0], cluster.configuration.first_frame)


@pytest.mark.parametrize("edit", ["later log epoch", "later commit index"])
def test_edited_end_of_one_log_displaces_no_saved_record_at_a_cold_start(cluster, edit):
    """Every holder has the last record, but no stored commit index covers it."""
    for process in cluster.coordinators:
        process.machine.advance = process.machine.proposer.advance  # No further appends.
    cluster.world.run_for(0.1)
    for process in cluster.holders + cluster.coordinators:
        process.stop(is_power_loss=True)
    store = cluster.holders[0].store
    (state, log), (*rows, (frame, record)) = store.load(), store.image.records
    assert state.saved != state.end
    end = LogWindow(log.positions[-2], [forged := forge_record(record)]).end
    changes = {"log_epoch": (99, 0)} if edit == "later log epoch" else {"saved": end}
    state = state._replace(end=end, **changes)
    store.image = replace(store.image, state=state, records=(*rows, (frame, forged)))
    cluster.start_processes()
    assert cluster.count_saved_frames(5) > 50
    assert not any(holder.machine.recovering for holder in cluster.holders)


def test_rolling_restart_before_any_scrub_keeps_a_log_with_damaged_blocks(cluster):
    for holder in cluster.holders[:2]:
        holder.store.damage_block(cluster.world.random)
    for holder in cluster.holders:
        cluster.inject_fault(holder, "crash", 0.01)
        assert cluster.count_saved_frames(0.5) > 50
        assert not (holder.machine.recovering or holder.machine.counters["completed_scrubs"])
    liveness.check_log_liveness(cluster, cluster.saved_maps)
