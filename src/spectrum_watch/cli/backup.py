"""The `backup`, `restore` and `replace-holder` commands."""

import os
import sqlite3
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer
from msgspec.structs import asdict

from spectrum_watch.cli.cluster import check_hosts
from spectrum_watch.cli.fleet import describe_change
from spectrum_watch.cli.options import ClusterArgument, TokenOption, console, show_progress
from spectrum_watch.cli.servers import move_servers
from spectrum_watch.cli.tables import format_ids
from spectrum_watch.cluster.authority import has_authority_key
from spectrum_watch.cluster.files import lock_configuration, lock_directory
from spectrum_watch.cluster.supervisor import run_named_node
from spectrum_watch.configuration import Cluster, Configuration, Endpoint, NodeId, Role
from spectrum_watch.durability import write_file
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.bitmaps import iterate_bits
from spectrum_watch.protocol.records import Exclusion

if TYPE_CHECKING:
    from spectrum_watch.holder.backup import LogEnd

HolderOption = Annotated[
    int, typer.Option("--holder", min=0, help="A holder whose data directory is on this machine.")
]
BackupArgument = Annotated[Path, typer.Argument(help="The backup file.", show_default=False)]


def back_up_log(
    directory: ClusterArgument,
    path: BackupArgument,
    holder: Annotated[
        int | None, typer.Option(min=0, help="Default: the longest log on this machine.")
    ] = None,
    allow_incomplete: Annotated[
        bool, typer.Option("--allow-incomplete", help="Copy a log that may lack saved maps.")
    ] = False,
    offline: Annotated[
        bool,
        typer.Option("--offline", help="State that the cluster saves no maps, on any machine."),
    ] = False,
    token: TokenOption = None,
) -> None:
    """Copy a holder's map log to a new file and verify the copy. A gateway confirms its end."""
    from spectrum_watch.cli.backup_source import select_sources
    from spectrum_watch.holder.backup import DamagedSourceError, create_backup

    cluster = Cluster.load(directory)
    sources = select_sources(
        cluster, holder, token, allow_incomplete=allow_incomplete, is_offline=offline
    )
    for source in sources:
        try:
            _run_copy(create_backup, cluster, _get_data_directory(cluster, source), path)
        except DamagedSourceError as error:
            if source == sources[-1]:
                raise
            print(f"Skipping holder-{source}: {error}")
        else:
            return


def restore_log(directory: ClusterArgument, path: BackupArgument, holder: HolderOption) -> None:
    """Verify a backup and install it for a stopped holder that has no database."""
    from spectrum_watch.holder.backup import restore_backup

    cluster = Cluster.load(directory)
    data_directory = _get_data_directory(cluster, holder)
    descriptor = lock_directory(data_directory)
    try:
        log_end = _run_copy(restore_backup, cluster, path, data_directory)
    finally:
        os.close(descriptor)
    _report_undone_changes(cluster, log_end)


def replace_holder(
    directory: ClusterArgument,
    holder: Annotated[int, typer.Argument(min=0, help="Its number.", show_default=False)],
    host: Annotated[str | None, typer.Option(help="This machine, if the holder moves.")] = None,
) -> None:
    """Run an empty holder on this machine, instead of one whose disk or machine is lost."""
    cluster = Cluster.load(directory)
    data_directory = _get_data_directory(cluster, holder)
    if (holder_count := len(cluster.configuration.holders)) < 3:
        raise InputError(f"{holder_count} holders tolerate no lost disk; use `restore`")
    if any(data_directory.glob("*.sqlite")):
        raise InputError(
            f"{data_directory} has a map log: start it with `spectrum-watch node`, or move it away"
        )
    if host not in (None, cluster.configuration.holders[holder].host):
        if has_authority_key(cluster):  # Only a signed move keeps the old machine out.
            move_servers([f"holder-{holder}"], str(host), None, directory, force=True)
        else:
            with lock_configuration(directory):
                _move_holder(Cluster.load(directory), holder, str(host))
    console.print(f"Starting holder-{holder}. It copies the log from the other holders.")
    run_named_node(directory, f"holder-{holder}")


def _move_holder(cluster: Cluster, holder: int, host: str) -> None:
    import tomlkit

    check_hosts([host])
    holders = list(cluster.configuration.holders)
    holders[holder] = Endpoint(host, holders[holder].port)
    fields: dict[str, Any] = asdict(cluster.configuration) | {"holders": tuple(holders)}
    Configuration(**fields)  # Refuses an invalid endpoint before anything is written.
    path = cluster.directory / "cluster.toml"
    document: Any = tomlkit.parse(path.read_text("utf-8-sig"))
    document["holders"][holder]["host"] = host
    write_file(path, document.as_string().encode())
    print(f"Copy {path} to every server, and restart the coordinators and gateways, but no holder.")
    print("This revokes nothing. Keep the old machine off until you have run `servers move` too.")


def _report_undone_changes(cluster: Cluster, log_end: "LogEnd") -> None:
    print("Restoring this file to every holder discards all later maps and changes.")
    if record := log_end.last_saved_record:
        retired = ((1 << len(cluster.configuration.receivers)) - 1) & ~record.get_roster()
        quarantined = record.get_excluded(Exclusion.QUARANTINED)
        for label, receivers in ("Outside the roster", retired), ("Quarantined", quarantined):
            print(f"{label} in the backup: {format_ids(list(iterate_bits(receivers))) or 'none'}")
    changes = _describe_later_changes(cluster, log_end.saved.frame)
    for frame, description in sorted(changes):
        print(f"Discarded: {cluster.configuration.band.format_time(frame)} {description}")
    if not changes:
        print("No readable gateway index here has a later change; run `roster log` elsewhere.")


def _describe_later_changes(cluster: Cluster, from_frame: int) -> set[tuple[int, str]]:
    """Return (frame, description) of the changes in this machine's gateway indexes."""
    from spectrum_watch.gateway.history.changes import decode_attachment, summarize_change
    from spectrum_watch.gateway.history.database import FILE_NAME

    changes, band = set(), cluster.configuration.band
    query = "SELECT frame, licence_count, attachment FROM changes WHERE frame >= ?"
    for node in cluster.configuration.list_nodes(Role.GATEWAY):
        uri = f"{(cluster.get_data_directory(node) / FILE_NAME).resolve().as_uri()}?mode=ro"
        with suppress(sqlite3.Error), closing(sqlite3.connect(uri, uri=True)) as database:
            for frame, licence_count, data in database.execute(query, (from_frame,)):
                attachment = decode_attachment(data)
                if attachment.part:
                    continue
                description = "change to incidents"
                if change := summarize_change(band, frame, licence_count, attachment):
                    description = ("roster " if change.roster_change else "") + describe_change(
                        change
                    )[2]
                changes.add((frame, description))
    return changes


def _get_data_directory(cluster: Cluster, holder: int) -> Path:
    node = NodeId(Role.HOLDER, holder)
    cluster.configuration.get_endpoint(node)  # Refuses an unknown holder.
    return cluster.get_data_directory(node)


def _run_copy(
    copy: Callable[..., "LogEnd"], cluster: Cluster, source: Path, target: Path
) -> "LogEnd":
    from spectrum_watch.holder.store import get_genesis

    configuration = cluster.configuration
    with show_progress("Copying and verifying (%)", 100) as set_completed:
        log_end = copy(
            get_genesis(configuration),
            source,
            target,
            lambda count, total: set_completed(100 * count // total),
        )
        set_completed(100)
    frame, chain_hash = log_end.saved
    console.print(
        f"{target} holds {frame - log_end.first_frame:,} saved frames, up to "
        f"{configuration.band.format_time(frame)}; chain hash {chain_hash.hex()}",
        soft_wrap=True,
    )
    roster = log_end.last_saved_record.get_roster() if log_end.last_saved_record else 0
    if unlisted := [n for n in iterate_bits(roster) if n >= len(configuration.receivers)]:
        print(
            f"The cluster.toml here is outdated: it lacks receivers {format_ids(unlisted)} of this "
            "log. Keep the administrator's file with the backup."
        )
    return log_end
