import os
import shutil
import socket
import sqlite3
from contextlib import closing, contextmanager, nullcontext

import msgspec
import pytest
import tomlkit

from benchmarks.history_writer import write_history
from spectrum_watch.api import RosterChange
from spectrum_watch.cli import backup, backup_source
from spectrum_watch.cli.backup import back_up_log, replace_holder, restore_log
from spectrum_watch.cluster.files import lock_directory
from spectrum_watch.configuration import Cluster, Endpoint
from spectrum_watch.errors import InputError
from spectrum_watch.gateway.history.changes import encode_attachment, index_attachments
from spectrum_watch.gateway.history.database import open_writer
from spectrum_watch.holder.backup import create_backup
from spectrum_watch.holder.log import HolderLog
from spectrum_watch.holder.store import DATABASE_NAME, get_genesis
from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.records import encode_record
from spectrum_watch.protocol.replication import Position
from spectrum_watch.transport.sockets import EndpointUse, get_endpoint_use
from tests.gateway.mock_cluster import MockCluster, wait_until
from tests.holder.logs import CONFIGURATION, GENESIS, create_history, generate_records
from tests.holder.test_store import (
    KEY_DAMAGE_STATEMENTS,
    execute_statement,
    open_store,
    read_all,
    write_forged_block,
)


def get_configured_use(endpoint):
    """The ports and host names of `CONFIGURATION` belong to no test."""
    return EndpointUse.FREE if endpoint.is_loopback else EndpointUse.REMOTE


@pytest.fixture
def directory(tmp_path, monkeypatch):
    """A stopped cluster, of which only holder-0 has data here."""
    monkeypatch.setattr(backup_source, "fetch_saved_end", lambda _: None)
    monkeypatch.setattr(backup_source, "get_endpoint_use", get_configured_use)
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
        back_up_log(directory, directory / "backups/maps.backup", 0)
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
    back_up_log(directory, directory / "maps.backup", 0)
    restore_log(directory, directory / "maps.backup", 2)
    output, expected_count = capsys.readouterr().out, 2 * (receiver_count < 800)
    assert output.count("outdated") == output.count("lacks receivers 798-799") == expected_count


def test_nothing_is_overwritten(directory):
    path = directory / "maps.backup"
    back_up_log(directory, path, 0)
    with pytest.raises(InputError, match="already exists"):
        back_up_log(directory, path, 0)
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
    back_up_log(directory, path, 0)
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
    back_up_log(directory, directory / "whole")
    assert "1,700 saved frames" in capsys.readouterr().out
    back_up_log(directory, directory / "continued", 0)
    output = capsys.readouterr().out
    assert "using holder-2" in output
    assert "1,700 saved frames" in output
    back_up_log(directory, directory / "short", 0, allow_incomplete=True)
    assert "1,600 saved frames" in capsys.readouterr().out


def test_longer_log_on_another_chain_does_not_replace_the_named_holder(directory, capsys):
    write_history(CONFIGURATION, directory / "data/holder-2", generate_records(1700, seed=1))
    back_up_log(directory, directory / "maps.backup", 0)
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
    back_up_log(directory, directory / "maps.backup", 1)
    assert "1,605 saved frames" in capsys.readouterr().out


@pytest.mark.parametrize("size", [0, 32])
def test_backup_on_a_full_disk_deletes_no_write_ahead_log(directory, size):
    """The holder may open that file at any time."""
    block_shared_memory(path := directory / "data/holder-0" / DATABASE_NAME)
    (log_path := path.with_name(f"{path.name}-wal")).write_bytes(bytes(size))
    with pytest.raises(InputError) if size else nullcontext():
        back_up_log(directory, directory / "maps.backup", 0)
    assert log_path.exists()


def test_configuration_with_fewer_holders_shows_no_majority(directory):
    create_history(directory / "data/holder-1", 1600)
    with open_store(directory / "data/holder-0") as store:
        log = HolderLog(store)
        log.holder_count = 5
        log.flush()
    with pytest.raises(InputError, match="lists 3 holders, but a map log here was created with 5"):
        back_up_log(directory, directory / "maps.backup")


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="this machine's files and network are those of a stopped cluster",
)
def test_majority_that_moved_is_not_trusted_with_the_previous_configuration(directory, tmp_path):
    create_history(directory / "data/holder-1", 1600)
    for number in range(3):
        create_history(tmp_path / f"new server/data/holder-{number}", 1700)
    with pytest.raises(InputError):
        back_up_log(directory, directory / "maps.backup")


def test_damaged_holder_is_skipped(directory, capsys):
    create_history(directory / "data/holder-1", 1600)
    with closing(sqlite3.connect(directory / "data/holder-0" / DATABASE_NAME)) as connection:
        connection.executescript("UPDATE blocks SET data = x'00'")
    back_up_log(directory, directory / "maps.backup")
    assert "1,600 saved frames" in capsys.readouterr().out


def test_minority_of_a_stopped_cluster_is_not_copied_by_default(directory, monkeypatch):
    monkeypatch.setattr(
        "time.time", lambda: CONFIGURATION.band.get_start_time(GENESIS.frame + 2000)
    )
    with pytest.raises(InputError, match="no gateway confirms"):
        back_up_log(directory, directory / "maps.backup")


def test_single_local_holder_must_reach_the_end_that_a_gateway_reports(tmp_path, monkeypatch):
    monkeypatch.setattr(backup_source, "CATCH_UP_TIMEOUT_S", 0)
    with MockCluster(tmp_path) as mock:
        for _ in range(20):
            mock.log.append([9])
        mock.start_gateways(0)
        expected = LogWindow(get_genesis(mock.cluster.configuration))
        expected.extend(map(encode_record, mock.log.records))
        wait_until(lambda: backup_source.fetch_saved_end(mock.cluster) == expected.end)
        arguments = mock.cluster.configuration, tmp_path / "data/holder-0"
        write_history(*arguments, mock.log.records[:19])
        with pytest.raises(InputError, match="has saved later maps"):
            back_up_log(tmp_path, tmp_path / "maps.backup", 0)
        write_history(*arguments, mock.log.records[19:])
        back_up_log(tmp_path, tmp_path / "maps.backup")


def test_damaged_free_list_is_not_restored(directory):
    path = directory / "maps.backup"
    back_up_log(directory, path, 0)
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
        back_up_log(directory, directory / "maps.backup", 1)
    with pytest.raises(InputError, match="no holder-7"):
        back_up_log(directory, directory / "maps.backup", 7)
    with pytest.raises(InputError, match="not a database"):
        restore_log(directory, directory / "cluster.toml", 1)


def test_restore_names_the_changes_that_it_discards(directory, capsys):
    back_up_log(directory, directory / "maps.backup", 0)
    (directory / "data/gateway-1").mkdir()
    with open_writer(directory / "data/gateway-1") as database, database:
        for action, offset in ("release", 1599), ("quarantine", 1600):
            attachments = (encode_attachment(roster_change=RosterChange(action, [7])),)
            (record,) = generate_records(1, GENESIS.frame + offset)
            index_attachments(database, msgspec.structs.replace(record, attachments=attachments))
    restore_log(directory, directory / "maps.backup", 1)
    (line,) = (line for line in capsys.readouterr().out.splitlines() if "Discarded:" in line)
    assert line.endswith("roster quarantine 7")


def test_holder_with_a_map_log_is_not_replaced(directory):
    with pytest.raises(InputError, match="has a map log"):
        replace_holder(directory, 0)


def test_refused_host_leaves_the_configuration_unchanged(directory):
    expected = (directory / "cluster.toml").read_bytes()
    with pytest.raises(InputError, match="tls = false"):
        replace_holder(directory, 1, "server.example")
    assert (directory / "cluster.toml").read_bytes() == expected


def test_restore_deletes_the_copy_of_a_killed_one(directory):
    back_up_log(directory, directory / "maps.backup", 0)
    (directory / "data/holder-1/.partial-1").mkdir(parents=True)
    restore_log(directory, directory / "maps.backup", 1)
    assert [path.name for path in (directory / "data/holder-1").iterdir()] == [DATABASE_NAME]


@pytest.mark.parametrize("statement", KEY_DAMAGE_STATEMENTS)
def test_restore_repairs_a_damaged_row_key(directory, statement):
    back_up_log(directory, directory / "maps.backup", 0)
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
    monkeypatch.setattr(backup_source, "fetch_saved_end", lambda _: saved_end)
    monkeypatch.setattr(
        "time.time", lambda: CONFIGURATION.band.get_start_time(GENESIS.frame + 2000)
    )
    with pytest.raises(InputError, match=message):
        back_up_log(directory, directory / "maps.backup")


def write_configuration(directory, holders):
    configuration = msgspec.structs.replace(CONFIGURATION, holders=tuple(holders), tls=True)
    (directory / "cluster.toml").write_bytes(msgspec.toml.encode(configuration))


@pytest.mark.parametrize("holder", [None, 0])
def test_majority_that_moved_to_one_other_machine_is_not_trusted(directory, monkeypatch, holder):
    for number in 1, 2:
        create_history(directory / f"data/holder-{number}", 1600)
    write_configuration(directory, [Endpoint("server.example", 200 + port) for port in range(3)])
    monkeypatch.setattr(
        "time.time", lambda: CONFIGURATION.band.get_start_time(GENESIS.frame + 2000)
    )
    with pytest.raises(InputError, match="no gateway confirms"):
        back_up_log(directory, directory / "maps.backup", holder)
    back_up_log(directory, directory / "maps.backup", holder, allow_incomplete=True)


def test_holder_that_runs_on_another_directory_is_not_trusted(directory, monkeypatch):
    create_history(directory / "data/holder-1", 1600)
    monkeypatch.setattr(backup_source, "get_endpoint_use", get_endpoint_use)
    monkeypatch.setattr(
        "time.time", lambda: CONFIGURATION.band.get_start_time(GENESIS.frame + 2000)
    )
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.socket() as unused:
        unused.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        unused.bind(("127.0.0.1", 0))
        holders = [Endpoint(*item.getsockname()) for item in (unused, listener)]
        write_configuration(directory, [*holders, CONFIGURATION.holders[2]])
        with pytest.raises(InputError, match="no gateway confirms"):
            back_up_log(directory, directory / "maps.backup")
        descriptor = lock_directory(directory / "data/holder-1")
        back_up_log(directory, directory / "maps.backup")
        os.close(descriptor)


@pytest.mark.parametrize("has_gateway", [False, True])
def test_longer_log_on_another_chain_is_not_copied(directory, monkeypatch, capsys, has_gateway):
    write_history(CONFIGURATION, directory / "data/holder-2", generate_records(1700, seed=1))
    if has_gateway:
        end = LogWindow(GENESIS, map(encode_record, generate_records(1600))).end
        monkeypatch.setattr(backup_source, "fetch_saved_end", lambda _: end)
    else:
        with pytest.raises(InputError, match="holder-0 and holder-2 differ"):
            back_up_log(directory, directory / "maps.backup")
        create_history(directory / "data/holder-1", 1600)
    with pytest.raises(InputError, match="holder-2 differ from the cluster's"):
        back_up_log(directory, directory / "maps.backup", 2)
    back_up_log(directory, directory / "maps.backup")
    assert "1,600 saved frames" in capsys.readouterr().out


@pytest.mark.parametrize("holder", [None, 0])
def test_log_with_an_unreadable_end_is_copied_only_on_request(directory, capsys, holder):
    execute_statement(directory / "data/holder-0" / DATABASE_NAME, KEY_DAMAGE_STATEMENTS[-1])
    with pytest.raises(InputError, match="cannot read where the log of holder-0 ends"):
        back_up_log(directory, directory / "maps.backup", holder)
    back_up_log(directory, directory / "maps.backup", holder, allow_incomplete=True)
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
