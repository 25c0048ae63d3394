"""Chooses the holders that `backup` may copy: those that have every map saved before it began."""

import time
from collections import Counter
from collections.abc import Iterable
from contextlib import closing, suppress

from spectrum_watch.cli.options import create_subscriber
from spectrum_watch.configuration import Cluster, Configuration, NodeId, Role
from spectrum_watch.errors import InputError
from spectrum_watch.holder.log import HolderLog
from spectrum_watch.holder.store import (
    DATABASE_NAME,
    CorruptStoreError,
    SqliteStore,
    StoreError,
    get_genesis,
)
from spectrum_watch.protocol.replication import Position
from spectrum_watch.replication.quorum import compute_majority

CATCH_UP_TIMEOUT_S = 5.0
POLL_INTERVAL_S = 0.1


def select_sources(cluster: Cluster, holder: int | None, allow_incomplete: bool) -> list[int]:
    """Return `holder`, or the usable holders on this machine with the best first.

    A majority's logs or a gateway show where the saved log ends. Without either, a log is known
    to be whole only once it reaches the current frame.
    """
    configuration = cluster.configuration
    numbers = range(len(configuration.holders))
    logs = {number: log for number in numbers if (log := _read_log(cluster, number))}
    if not logs or (holder is not None and holder not in logs):
        return [_find_database(cluster) if holder is None else holder]  # The copy names the fault.
    ranking = _rank_holders(logs)
    candidates = ranking if holder is None else [holder]
    if allow_incomplete:
        return candidates
    position = _find_required_position(logs, ranking[0], len(numbers))
    end_frame, cause = position.frame, "another holder's log on this machine is longer"
    if (saved_end_frame := fetch_saved_end_frame(cluster)) is not None:
        if saved_end_frame > end_frame:
            end_frame, cause = saved_end_frame, "the cluster has saved later maps"
    elif not _is_local_majority(configuration, logs):
        if holder is None:
            end_frame = configuration.band.get_frame(time.time())
            cause = "no gateway confirms that the other holders have no later maps"
        else:
            print(f"No gateway confirms that holder-{holder} has the latest saved maps.")
    if sources := _wait_for_logs(cluster, candidates, position, end_frame):
        return sources
    end_time = configuration.band.format_time(logs[candidates[0]].window.end.frame)
    raise InputError(
        f"the log of holder-{candidates[0]} ends at {end_time}, and {cause}; name the holder with "
        "the longest log in --holder, or give --allow-incomplete"
    )


def fetch_saved_end_frame(cluster: Cluster) -> int | None:
    """Return the end of the saved log, if a gateway of the running cluster answers."""
    with (
        suppress(InputError, OSError),
        create_subscriber(cluster.directory, None, None, None) as subscriber,
    ):
        status = subscriber.get_status()
        is_current = status.serving and status.active_coordinator is not None
        if is_current and status.cluster_id == cluster.configuration.cluster_id:
            return None if status.last_saved_frame is None else status.last_saved_frame + 1
    return None


def _is_local_majority(configuration: Configuration, holders: Iterable[int]) -> bool:
    """A holder that has moved to another host may have left a stale database here."""
    endpoints = [configuration.holders[number] for number in holders]
    counts = Counter("localhost" if item.is_loopback else item.host for item in endpoints)
    return max(counts.values()) >= compute_majority(len(configuration.holders))


def _read_log(cluster: Cluster, holder: int) -> HolderLog | None:
    path = cluster.get_data_directory(NodeId(Role.HOLDER, holder)) / DATABASE_NAME
    store = SqliteStore(path, get_genesis(cluster.configuration), read_only=True)
    with suppress(InputError, StoreError, CorruptStoreError), closing(store):
        return HolderLog(store)
    return None


def _find_database(cluster: Cluster) -> int:
    for node in cluster.configuration.list_nodes(Role.HOLDER):
        if (cluster.get_data_directory(node) / DATABASE_NAME).exists():
            return node.number
    raise InputError(f"no holder has a map log in {cluster.directory}; run this on its machine")


def _rank_holders(logs: dict[int, HolderLog]) -> list[int]:
    saved = max(log.window.saved for log in logs.values())
    ranks = {
        number: (log.window.includes(saved), log.log_epoch, log.window.end.frame)
        for number, log in logs.items()
    }
    return sorted(ranks, key=ranks.__getitem__, reverse=True)


def _find_required_position(logs: dict[int, HolderLog], best: int, holder_count: int) -> Position:
    """Return the last position that a majority may have. The stored commit indexes lag it."""
    window, minority = logs[best].window, holder_count - compute_majority(holder_count)
    for position in reversed(window.positions[window.saved_count :]):
        if sum(not log.window.includes(position) for log in logs.values()) <= minority:
            return position
    return window.saved


def _wait_for_logs(
    cluster: Cluster, holders: list[int], position: Position, end_frame: int
) -> list[int]:
    """Return the `holders` whose logs reach `position` and `end_frame`, once there are any."""
    period_s = cluster.configuration.band.frame_period_ms / 1000
    deadline = time.monotonic() + CATCH_UP_TIMEOUT_S + period_s
    while True:
        sources = [
            number
            for number in holders
            if (log := _read_log(cluster, number))
            and log.window.includes(position)
            and log.window.end.frame >= end_frame
        ]
        if sources or time.monotonic() >= deadline:
            return sources
        time.sleep(POLL_INTERVAL_S)
