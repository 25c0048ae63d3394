"""A cold start cannot ignore a log whose seal is invalid, although an edit causes that too."""

import pytest
from msgspec.structs import replace

from spectrum_watch.cluster.certificates import issue_certificates
from spectrum_watch.configuration import Role
from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.records import decode_record, encode_record
from tests.formats.test_signed_evidence import SigningCluster


@pytest.fixture
def cluster(tmp_path):
    """Two holders are down, so later records are on exactly three disks."""
    cluster = SigningCluster(tmp_path)
    for holder in cluster.holders[3:]:
        holder.stop()
    return cluster


def stop_servers(cluster):
    """Append records, save all of them, stop every server, and return the saved log."""
    cluster.world.run_for(0.3)
    coordinators = cluster.list_processes(Role.COORDINATOR)
    for process in coordinators:
        process.machine.advance = process.machine.proposer.advance
    cluster.world.run_for(0.1)
    records = cluster.read_records()
    for process in cluster.holders[:3] + coordinators:
        process.stop(is_power_loss=True)
    return records


def restart_servers(cluster):
    for process in cluster.list_processes(Role.HOLDER, Role.COORDINATOR):
        process.start()
    cluster.world.run_for(3)
    return cluster.read_records()


def test_only_copy_of_saved_records_is_adopted_after_its_key_was_renewed(cluster):
    old_images = [holder.store.image for holder in cluster.holders[1:3]]
    expected = stop_servers(cluster)
    for holder, image in zip(cluster.holders[1:3], old_images, strict=True):
        holder.store.image = image
    issue_certificates(cluster.files, [cluster.holders[0].node])
    records = restart_servers(cluster)
    assert records[: len(expected)] == expected and len(records) > len(expected)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the disks are the same as if a later leader had saved the edit, and two had lost it",
)
@pytest.mark.parametrize("edited_count", [1, 2])
def test_edited_disks_replace_no_last_record_that_only_three_disks_have(cluster, edited_count):
    expected = stop_servers(cluster)
    for holder in cluster.holders[:edited_count]:
        state, log = holder.store.load()
        start = log.positions[-2]
        forged = encode_record(replace(decode_record(log.records[-1]), channels=(7,)))
        state = state._replace(log_epoch=(99, 0), end=LogWindow(start, [forged]).end)
        holder.store.write(state, [], [(start.frame, forged)])
        holder.store.sync()
    assert restart_servers(cluster)[: len(expected)] == expected
