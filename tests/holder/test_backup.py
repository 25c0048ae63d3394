import os
import shutil
import sqlite3
import time
from contextlib import closing, contextmanager, nullcontext
from functools import partial
from random import Random

import msgspec
import pytest
import tomlkit

from benchmarks.history_writer import write_history
from spectrum_watch.api import QuietLevelChange, RosterChange, SiteChange, SiteEntry
from spectrum_watch.cli import backup, backup_source
from spectrum_watch.cli.backup import back_up_log, replace_holder, restore_log
from spectrum_watch.cluster.files import lock_directory
from spectrum_watch.configuration import Cluster, Endpoint
from spectrum_watch.errors import InputError
from spectrum_watch.gateway.follower import STATUS_TIMEOUT_S
from spectrum_watch.gateway.history.changes import encode_attachment, index_attachments
from spectrum_watch.gateway.history.database import open_writer
from spectrum_watch.holder.backup import create_backup
from spectrum_watch.holder.log import HolderLog
from spectrum_watch.holder.store import DATABASE_NAME, get_genesis
from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.records import encode_record
from spectrum_watch.protocol.replication import Position
from tests.gateway.mock_cluster import MockCluster, wait_until
from tests.holder.logs import CONFIGURATION, GENESIS, create_history, generate_records
from tests.holder.test_store import (
    KEY_DAMAGE_STATEMENTS,
    execute_statement,
    open_store,
    read_all,
    write_forged_block,
)

back_up_offline = partial(back_up_log, offline=True)


def set_saved_end(monkeypatch, saved_end):
    """Replace the gateways, since the ports of `CONFIGURATION` belong to no test."""

    def fetch_saved_end(*_):
        if saved_end is None:
            raise InputError("connection refused")
        return saved_end

    monkeypatch.setattr(backup_source, "fetch_saved_end", fetch_saved_end)


@pytest.fixture
def directory(tmp_path, monkeypatch):
    """A stopped cluster, of which only holder-0 has data here."""
    set_saved_end(monkeypatch, None)
    monkeypatch.setattr(backup_source, "CATCH_UP_TIMEOUT_S", 0)
    directory = tmp_path / "cluster #1?"
    create_history(directory / "data/holder-0", 1600)
    (directory / "cluster.toml").write_bytes(msgspec.toml.encode(CONFIGURATION))
    return directory


def test_backup_of_an_open_database_restores_to_another_holder(directory, capsys):
    with open_store(directory / "data/holder-0") as store:
        log = HolderLog(store)
        log.append(map(encode_record, generate_records(5, GENESIS.frame + 1600)))
        log.window.commit(log.window.end)
        log.flush()  # Only in the write-ahead log.
        back_up_offline(directory, directory / "backups/maps.backup", 0)
        expected = read_all(store)
    assert "1,605 saved frames" in capsys.readouterr().out
    restore_log(directory, directory / "backups/maps.backup", 2)
    assert [path.name for path in (directory / "backups").iterdir()] == ["maps.backup"]
    with open_store(directory / "data/holder-2") as store:
        assert read_all(store) == expected


@pytest.mark.parametrize("receiver_count", [798, 800])
def test_receivers_that_the_configuration_lacks_are_named(directory, capsys, receiver_count):
    site = CONFIGURATION.receivers[0]
    sites = tuple(msgspec.structs.replace(site, port=10_000 + n) for n in range(receiver_count))
    configuration = msgspec.structs.replace(CONFIGURATION, receivers=sites)
    (directory / "cluster.toml").write_bytes(msgspec.toml.encode(configuration))
    back_up_offline(directory, directory / "maps.backup", 0)
    restore_log(directory, directory / "maps.backup", 2)
    output, expected_count = capsys.readouterr().out, 2 * (receiver_count < 800)
    assert output.count("outdated") == output.count("lacks receivers 798-799") == expected_count


def test_nothing_is_overwritten(directory):
    path = directory / "maps.backup"
    back_up_offline(directory, path, 0)
    with pytest.raises(InputError, match="already exists"):
        back_up_offline(directory, path, 0)
    with pytest.raises(InputError, match="already exists"):
        restore_log(directory, path, 0)
    descriptor = lock_directory(directory / "data/holder-1")
    with pytest.raises(InputError, match="in use"):
        restore_log(directory, path, 1)
    os.close(descriptor)


@pytest.mark.parametrize(
    ("statement", "message"),
    [
        (f"UPDATE blocks SET data = x'00' WHERE frame = {GENESIS.frame + 512}", "is damaged"),
        (f"DELETE FROM blocks WHERE frame = {GENESIS.frame + 512}", "chain breaks"),
        ("DELETE FROM records WHERE frame = (SELECT max(frame) FROM records)", "wrong chain hash"),
        ("PRAGMA user_version = 9", "maps.backup has format version 9"),
    ],
)
def test_damaged_backup_is_not_installed(directory, statement, message):
    path = directory / "maps.backup"
    back_up_offline(directory, path, 0)
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute(statement)
    with pytest.raises(InputError, match=message):
        restore_log(directory, path, 1)
    assert not list((directory / "data/holder-1").iterdir())


def test_file_that_appears_during_the_copy_is_not_overwritten(directory):
    path = directory / "maps.backup"
    with pytest.raises(FileExistsError):
        create_backup(GENESIS, directory / "data/holder-0", path, lambda *_: path.write_text("new"))
    assert path.read_text() == "new"


def test_lagging_holder_is_copied_only_on_request(directory, capsys):
    create_history(directory / "data/holder-2", 1700)
    back_up_offline(directory, directory / "whole")
    assert "1,700 saved frames" in capsys.readouterr().out
    back_up_offline(directory, directory / "continued", 0)
    output = capsys.readouterr().out
    assert "using holder-2" in output
    assert "1,700 saved frames" in output
    back_up_offline(directory, directory / "short", 0, allow_incomplete=True)
    assert "1,600 saved frames" in capsys.readouterr().out


def test_longer_log_on_another_chain_does_not_replace_the_named_holder(directory, capsys):
    write_history(CONFIGURATION, directory / "data/holder-2", generate_records(1700, seed=1))
    back_up_offline(directory, directory / "maps.backup", 0)
    assert "1,600 saved frames" in capsys.readouterr().out


def block_shared_memory(path):
    """Make SQLite unable to open its shared-memory file, as a full or read-only disk does."""
    (link := path.with_name(f"{path.name}-shm")).unlink(missing_ok=True)
    link.symlink_to("missing/file")


@pytest.mark.parametrize("has_log", [False, True])
def test_holder_on_a_read_only_disk_is_copied(directory, monkeypatch, capsys, has_log):
    """With `has_log`, the holder was killed, and its last records are in the write-ahead log."""
    source, path = directory / "data/holder-0", directory / "data/holder-1" / DATABASE_NAME
    with open_store(source) as store:
        log = HolderLog(store)
        log.append(map(encode_record, generate_records(5, GENESIS.frame + 1600)))
        log.window.commit(log.window.end)
        log.flush()
        if not has_log:
            store.close()
        shutil.copytree(source, path.parent)
    shutil.rmtree(source)
    block_shared_memory(path)
    monkeypatch.setattr(os, "access", lambda *_: False)
    back_up_offline(directory, directory / "maps.backup", 1)
    assert "1,605 saved frames" in capsys.readouterr().out


@pytest.mark.parametrize("size", [0, 32])
def test_backup_on_a_full_disk_deletes_no_write_ahead_log(directory, size):
    """The holder may open that file at any time."""
    block_shared_memory(path := directory / "data/holder-0" / DATABASE_NAME)
    (log_path := path.with_name(f"{path.name}-wal")).write_bytes(bytes(size))
    with pytest.raises(InputError) if size else nullcontext():
        back_up_offline(directory, directory / "maps.backup", 0)
    assert log_path.exists()


def test_configuration_with_fewer_holders_shows_no_majority(directory):
    create_history(directory / "data/holder-1", 1600)
    with open_store(directory / "data/holder-0") as store:
        log = HolderLog(store)
        log.holder_count = 5
        log.flush()
    with pytest.raises(InputError, match="lists 3 holders, but a map log here was created with 5"):
        back_up_offline(directory, directory / "maps.backup")


def test_majority_that_moved_is_not_trusted_with_the_previous_configuration(directory, tmp_path):
    create_history(directory / "data/holder-1", 1600)
    for number in range(3):
        create_history(tmp_path / f"new server/data/holder-{number}", 1700)
    with pytest.raises(InputError, match=r"no gateway confirms.*connection refused.*--offline"):
        back_up_log(directory, directory / "maps.backup")


def test_damaged_holder_is_skipped(directory, capsys):
    create_history(directory / "data/holder-1", 1600)
    with closing(sqlite3.connect(directory / "data/holder-0" / DATABASE_NAME)) as connection:
        connection.executescript("UPDATE blocks SET data = x'00'")
    back_up_offline(directory, directory / "maps.backup")
    assert "1,600 saved frames" in capsys.readouterr().out


def test_minority_of_a_stopped_cluster_is_copied_only_by_name(directory, capsys):
    with pytest.raises(InputError, match="only 1 of 3 logs are here"):
        back_up_offline(directory, directory / "maps.backup")
    back_up_offline(directory, directory / "maps.backup", 0)
    assert "only 1 of 3 logs are here" in capsys.readouterr().out


@pytest.mark.parametrize("tls", [False, True])
def test_single_local_holder_must_reach_the_end_that_a_gateway_reports(tmp_path, monkeypatch, tls):
    monkeypatch.setattr(backup_source, "CATCH_UP_TIMEOUT_S", 0)
    path = tmp_path / "maps.backup"
    with MockCluster(tmp_path, tls=tls) as mock:
        for _ in range(20):
            mock.log.append([9])
        mock.start_gateways(1)
        expected = LogWindow(get_genesis(mock.cluster.configuration))
        expected.extend(map(encode_record, mock.log.records))
        wait_until(lambda: backup_source.fetch_saved_end(mock.cluster, None) == expected.end)
        arguments = mock.cluster.configuration, tmp_path / "data/holder-0"
        write_history(*arguments, mock.log.records[:19])
        for is_offline in False, True:
            with pytest.raises(InputError, match="has saved later maps"):
                back_up_log(tmp_path, path, 0, offline=is_offline)
        write_history(*arguments, mock.log.records[19:])
        mock.cluster.get_token_path("read").unlink()  # As on a server without a gateway.
        with pytest.raises(InputError, match="Give --token") if tls else nullcontext():
            back_up_log(tmp_path, tmp_path / "anonymous.backup")
        back_up_log(tmp_path, path, token=mock.cluster.read_token("admin"))
        mock.coordinator.is_frozen = True
        time.sleep(STATUS_TIMEOUT_S / 2)
        with pytest.raises(InputError, match="reaches no active coordinator"):
            backup_source.fetch_saved_end(mock.cluster, mock.cluster.read_token("admin"))


def test_gateway_that_was_just_cut_off_confirms_nothing(tmp_path):
    with MockCluster(tmp_path) as mock:
        mock.log.append([9])
        mock.start_gateways(0)
        for holder in mock.holders:
            holder.is_frozen = True
        with pytest.raises(InputError, match="reaches no holder that knows the end"):
            backup_source.fetch_saved_end(mock.cluster, None)


@pytest.mark.parametrize("seed", range(60))
def test_backup_without_offline_has_every_saved_map(directory, monkeypatch, seed):
    """The local logs are absent, stale, current, ahead or superseded, in any combination."""
    random, path = Random(seed), directory / "maps.backup"
    shutil.rmtree(directory / "data")
    saved_count = random.choice([20, 30, 600])
    records, has_whole_log = generate_records(saved_count + 5), False
    for number in random.sample(range(3), random.randint(1, 3)):
        count = saved_count + random.choice([-15, -1, 0, 0, 5])
        shared_count = random.choice([count, count, count, 0, min(count, saved_count) - 1])
        superseded = generate_records(count - shared_count, GENESIS.frame + shared_count, seed=1)
        local_records = records[:shared_count] + superseded
        write_history(CONFIGURATION, directory / f"data/holder-{number}", local_records)
        has_whole_log |= shared_count >= saved_count
    expected = list(map(encode_record, records[:saved_count]))
    has_gateway, holder = random.random() < 0.7, random.choice([None, number])
    set_saved_end(monkeypatch, LogWindow(GENESIS, expected).end if has_gateway else None)
    try:
        back_up_log(directory, path, holder)
    except InputError:
        assert not path.exists()
        assert not (has_gateway and has_whole_log and holder is None)
    else:
        assert has_gateway
        shutil.rmtree(directory / "data")
        restore_log(directory, path, 0)
        with open_store(directory / "data/holder-0") as store:
            assert read_all(store)[:saved_count] == expected


def test_damaged_free_list_is_not_restored(directory):
    path = directory / "maps.backup"
    back_up_offline(directory, path, 0)
    with closing(sqlite3.connect(path)) as connection:
        connection.executescript("CREATE TABLE t AS SELECT zeroblob(50000); DROP TABLE t")
    data = bytearray(path.read_bytes())
    offset = (int.from_bytes(data[32:36]) - 1) * 4096  # The free list's first page.
    data[offset : offset + 512] = bytes(512)
    path.write_bytes(data)
    restore_log(directory, path, 1)
    records = generate_records(2000, GENESIS.frame + 1600)
    end = write_history(CONFIGURATION, directory / "data/holder-1", records)
    assert end.frame == GENESIS.frame + 3600


def test_wrong_source_is_named(directory):
    with pytest.raises(InputError, match=f"{DATABASE_NAME} does not exist"):
        back_up_offline(directory, directory / "maps.backup", 1)
    with pytest.raises(InputError, match="no holder-7"):
        back_up_offline(directory, directory / "maps.backup", 7)
    with pytest.raises(InputError, match="not a database"):
        restore_log(directory, directory / "cluster.toml", 1)


def test_restore_names_the_changes_that_it_discards(directory, capsys):
    back_up_offline(directory, directory / "maps.backup", 0)
    (directory / "data/gateway-1").mkdir()
    with open_writer(directory / "data/gateway-1") as database, database:
        for action, offset in ("release", 1599), ("quarantine", 1600):
            attachments = (encode_attachment(roster_change=RosterChange(action, [7])),)
            (record,) = generate_records(1, GENESIS.frame + offset)
            index_attachments(database, msgspec.structs.replace(record, attachments=attachments))
    restore_log(directory, directory / "maps.backup", 1)
    (line,) = (line for line in capsys.readouterr().out.splitlines() if "Discarded:" in line)
    assert line.endswith("roster quarantine 7")


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"site_change": SiteChange([SiteEntry(7, region="island")])}, "set sites 7"),
        ({"quiet_level_change": QuietLevelChange(None)}, "learn quiet level"),
    ],
)
def test_restore_names_a_discarded_site_or_quiet_level_change(directory, capsys, fields, expected):
    back_up_offline(directory, directory / "maps.backup", 0)
    (directory / "data/gateway-1").mkdir()
    with open_writer(directory / "data/gateway-1") as database, database:
        (record,) = generate_records(1, GENESIS.frame + 1600)
        attachments = (encode_attachment(**fields),)
        index_attachments(database, msgspec.structs.replace(record, attachments=attachments))
    restore_log(directory, directory / "maps.backup", 1)
    assert expected in capsys.readouterr().out


def test_holder_with_a_map_log_is_not_replaced(directory):
    with pytest.raises(InputError, match="has a map log"):
        replace_holder(directory, 0)


def test_refused_host_leaves_the_configuration_unchanged(directory):
    expected = (directory / "cluster.toml").read_bytes()
    with pytest.raises(InputError, match="tls = false"):
        replace_holder(directory, 1, "server.example")
    assert (directory / "cluster.toml").read_bytes() == expected


def test_restore_deletes_the_copy_of_a_killed_one(directory):
    back_up_offline(directory, directory / "maps.backup", 0)
    (directory / "data/holder-1/.partial-1").mkdir(parents=True)
    restore_log(directory, directory / "maps.backup", 1)
    assert [path.name for path in (directory / "data/holder-1").iterdir()] == [DATABASE_NAME]


@pytest.mark.parametrize("statement", KEY_DAMAGE_STATEMENTS)
def test_restore_repairs_a_damaged_row_key(directory, statement):
    back_up_offline(directory, directory / "maps.backup", 0)
    execute_statement(directory / "maps.backup", statement)
    restore_log(directory, directory / "maps.backup", 1)
    query, rows = "SELECT frame, data FROM blocks UNION ALL SELECT * FROM records", []
    for name in "holder-0", "holder-1":
        with closing(sqlite3.connect(directory / "data" / name / DATABASE_NAME)) as connection:
            rows.append(connection.execute(query).fetchall())
    assert rows[0] == rows[1]


@pytest.mark.parametrize("record_count", [100, 1600])
@pytest.mark.parametrize("offsets", [(492, 512), (1700, 1720)])
def test_backup_with_an_extra_block_is_not_installed(directory, record_count, offsets):
    create_history(directory / "edited", record_count)
    write_forged_block(directory / "edited" / DATABASE_NAME, *offsets)
    with pytest.raises(InputError, match="hash chain"):
        restore_log(directory, directory / "edited" / DATABASE_NAME, 1)


@pytest.mark.parametrize(
    ("saved_end", "message"),
    [(Position(GENESIS.frame + 1700, b""), "has saved later maps"), (None, "no gateway confirms")],
)
def test_databases_of_moved_holders_are_no_majority(directory, monkeypatch, saved_end, message):
    holders = list(CONFIGURATION.holders)
    for number in range(1, len(holders)):
        create_history(directory / f"data/holder-{number}", 100)
        holders[number] = Endpoint(f"server-{number}.example", holders[number].port)
    configuration = msgspec.structs.replace(CONFIGURATION, holders=tuple(holders), tls=True)
    (directory / "cluster.toml").write_bytes(msgspec.toml.encode(configuration))
    set_saved_end(monkeypatch, saved_end)
    with pytest.raises(InputError, match=message):
        back_up_log(directory, directory / "maps.backup")


def write_configuration(directory, holders):
    configuration = msgspec.structs.replace(CONFIGURATION, holders=tuple(holders), tls=True)
    (directory / "cluster.toml").write_bytes(msgspec.toml.encode(configuration))


@pytest.mark.parametrize("holder", [None, 0])
def test_majority_that_moved_to_one_other_machine_is_not_trusted(directory, holder):
    for number in 1, 2:
        create_history(directory / f"data/holder-{number}", 1600)
    write_configuration(directory, [Endpoint("server.example", 200 + port) for port in range(3)])
    with pytest.raises(InputError, match="no gateway confirms"):
        back_up_log(directory, directory / "maps.backup", holder)
    back_up_log(directory, directory / "maps.backup", holder, allow_incomplete=True)


@pytest.mark.parametrize("holder", [None, 0])
def test_local_holder_that_runs_confirms_nothing(directory, holder):
    create_history(directory / "data/holder-1", 1600)
    descriptor = lock_directory(directory / "data/holder-1")
    with pytest.raises(InputError, match="no gateway confirms"):
        back_up_log(directory, directory / "maps.backup", holder)
    os.close(descriptor)


@pytest.mark.parametrize("has_gateway", [False, True])
def test_longer_log_on_another_chain_is_not_copied(directory, monkeypatch, capsys, has_gateway):
    write_history(CONFIGURATION, directory / "data/holder-2", generate_records(1700, seed=1))
    if has_gateway:
        end = LogWindow(GENESIS, map(encode_record, generate_records(1600))).end
        set_saved_end(monkeypatch, end)
    else:
        with pytest.raises(InputError, match="holder-0 and holder-2 differ"):
            back_up_offline(directory, directory / "maps.backup")
        create_history(directory / "data/holder-1", 1600)
    with pytest.raises(InputError, match="holder-2 differ from the cluster's"):
        back_up_offline(directory, directory / "maps.backup", 2)
    back_up_offline(directory, directory / "maps.backup")
    assert "1,600 saved frames" in capsys.readouterr().out


@pytest.mark.parametrize("holder", [None, 0])
def test_log_with_an_unreadable_end_is_copied_only_on_request(directory, capsys, holder):
    execute_statement(directory / "data/holder-0" / DATABASE_NAME, KEY_DAMAGE_STATEMENTS[-1])
    with pytest.raises(InputError, match="cannot read where the log of holder-0 ends"):
        back_up_offline(directory, directory / "maps.backup", holder)
    back_up_offline(directory, directory / "maps.backup", holder, allow_incomplete=True)
    assert "1,600 saved frames" in capsys.readouterr().out


def test_holder_moves_only_while_the_configuration_is_locked(directory, monkeypatch):
    path, hosts = directory / "cluster.toml", []

    @contextmanager
    def lock_after_another_edit(_):
        document = tomlkit.parse(path.read_text())
        document["holders"][2]["host"] = "127.0.0.3"
        path.write_text(document.as_string())
        yield
        hosts.extend(item.host for item in Cluster.load(directory).configuration.holders[1:3])

    monkeypatch.setattr(backup, "lock_configuration", lock_after_another_edit)
    monkeypatch.setattr(backup, "run_named_node", lambda *_: None)
    replace_holder(directory, 1, "127.0.0.2")
    assert hosts == ["127.0.0.2", "127.0.0.3"]
