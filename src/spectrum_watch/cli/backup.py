"""The `backup` and `restore` commands."""

import os
from collections.abc import Callable
from pathlib import Path
from typing import Annotated

import typer

from spectrum_watch.cli.options import ClusterArgument, console, show_progress
from spectrum_watch.cluster.files import lock_directory
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.errors import InputError

HolderOption = Annotated[
    int, typer.Option("--holder", min=0, help="A holder whose data directory is on this machine.")
]
BackupArgument = Annotated[Path, typer.Argument(help="The backup file.", show_default=False)]


def backup(
    directory: ClusterArgument,
    path: BackupArgument,
    holder: Annotated[
        int | None, typer.Option(min=0, help="Default: the first with data on this machine.")
    ] = None,
) -> None:
    """Copy a holder's map log to a new file and verify the copy. The holder may be running."""
    from spectrum_watch.holder.backup import create_backup

    cluster = Cluster.load(directory)
    holder = _find_local_holder(cluster) if holder is None else holder
    _run_copy(create_backup, cluster, _get_data_directory(cluster, holder), path)


def restore(directory: ClusterArgument, path: BackupArgument, holder: HolderOption) -> None:
    """Verify a backup and install it for a stopped holder that has no database."""
    from spectrum_watch.holder.backup import restore_backup

    cluster = Cluster.load(directory)
    data_directory = _get_data_directory(cluster, holder)
    descriptor = lock_directory(data_directory)
    try:
        _run_copy(restore_backup, cluster, path, data_directory)
    finally:
        os.close(descriptor)


def _find_local_holder(cluster: Cluster) -> int:
    for node in cluster.configuration.list_nodes(Role.HOLDER):
        if any(cluster.get_data_directory(node).glob("*.sqlite")):
            return node.number
    raise InputError(f"no holder has a map log in {cluster.directory}; run this on its machine")


def _get_data_directory(cluster: Cluster, holder: int) -> Path:
    node = NodeId(Role.HOLDER, holder)
    cluster.configuration.get_endpoint(node)  # Refuses an unknown holder.
    return cluster.get_data_directory(node)


def _run_copy(
    copy: Callable[..., tuple[int, bytes]], cluster: Cluster, source: Path, target: Path
) -> None:
    from spectrum_watch.holder.store import get_genesis

    configuration = cluster.configuration
    with show_progress("Copying and verifying (%)", 100) as set_completed:
        frame, chain_hash = copy(
            get_genesis(configuration),
            source,
            target,
            lambda count, total: set_completed(100 * count // total),
        )
        set_completed(100)
    console.print(
        f"{target} holds {frame - configuration.first_frame:,} saved frames, up to "
        f"{configuration.band.format_time(frame)}; chain hash {chain_hash.hex()}",
        soft_wrap=True,
    )
