"""A cold start cannot ignore a log whose seal is invalid, although an edit causes that too."""

import pytest
from msgspec.structs import replace

from spectrum_watch.cluster.certificates import issue_certificates
from spectrum_watch.configuration import Role
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.records import MapRecord, Status, encode_record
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


def check_edit_is_unsigned(cluster, records, forged):
    """The log continues, and the first unsigned range that `verify` names ends with `forged`."""
    assert records[-1].frame > forged.frame
    with pytest.raises(InputError, match=f"no checkpoint covers frames \\d+ to {forged.frame}\\b"):
        cluster.verify_bytes(cluster.export_records(records))


def test_record_appended_to_one_disk_displaces_nothing_and_stays_unsigned(cluster):
    """The disks are the same as if two others had lost that record after it was saved."""
    expected = stop_servers(cluster)
    store = cluster.holders[0].store
    state = store.image.state
    forged = MapRecord(state.end.frame, 1, Status.OK, (), (), (7,))
    end = LogWindow(state.end, [encode_record(forged)]).end
    store.write(state._replace(end=end), [], [(forged.frame, encode_record(forged))])
    store.sync()
    records = restart_servers(cluster)
    assert records[: len(expected) + 1] == [*expected, forged]
    check_edit_is_unsigned(cluster, records, forged)


@pytest.mark.parametrize("edited_count", [1, 2])
def test_edit_of_a_last_record_on_three_disks_stays_unsigned(cluster, edited_count):
    """The disks are the same as if a later leader had saved the edit, and two had lost it."""
    *expected, last = stop_servers(cluster)
    forged = replace(last, channels=(7,))
    for holder in cluster.holders[:edited_count]:
        state, log = holder.store.load()
        end = LogWindow(log.positions[-2], [encode_record(forged)]).end
        state = state._replace(log_epoch=(99, 0), end=end)
        holder.store.write(state, [], [(forged.frame, encode_record(forged))])
        holder.store.sync()
    records = restart_servers(cluster)
    assert records[: len(expected) + 1] == [*expected, forged]
    check_edit_is_unsigned(cluster, records, forged)
