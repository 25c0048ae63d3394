"""Chooses the holders that `backup` may copy: those that have every map saved before it began."""

import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from itertools import permutations
from pathlib import Path

from spectrum_watch.cli.options import create_subscriber
from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.cluster.access import apply_known_servers, list_api_urls
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.errors import InputError
from spectrum_watch.gateway.follower import STATUS_TIMEOUT_S
from spectrum_watch.holder.log import HolderLog
from spectrum_watch.holder.store import (
    DATABASE_NAME,
    CorruptStoreError,
    SqliteStore,
    StoreError,
    get_genesis,
)
from spectrum_watch.protocol.replication import Position
from spectrum_watch.replication.adoption import find_outvoted_holders
from spectrum_watch.replication.blocks import DamagedBlockError
from spectrum_watch.replication.quorum import compute_majority

CATCH_UP_TIMEOUT_S = 5.0
GATEWAY_TIMEOUT_S = 1.0
POLL_INTERVAL_S = 0.1
_READ_ERRORS = InputError, StoreError, CorruptStoreError, DamagedBlockError


def select_sources(
    cluster: Cluster,
    holder: int | None,
    token: str | None,
    *,
    allow_incomplete: bool,
    is_offline: bool,
) -> list[int]:
    """Return `holder` if its log is whole, or else the usable local holders with the best first.

    Only a gateway shows where the saved log ends. The local logs of a majority do too if the
    operator states `is_offline`: a stopped cluster looks like one that runs on other machines.
    """
    configuration = cluster.configuration
    numbers = range(len(configuration.holders))
    logs = {number: log for number in numbers if (log := _read_log(cluster, number))}
    if not logs or (holder is not None and holder not in logs):
        source = _find_database(cluster) if holder is None else holder
        if allow_incomplete or not _get_database_path(cluster, source).exists():
            return [source]  # The copy names the fault, or repairs it.
        try:
            with _open_log(cluster, source) as log:
                logs[source] = log
        except (StoreError, CorruptStoreError) as error:
            raise InputError(
                f"cannot read where the log of holder-{source} ends: {error}; back up another "
                "holder, or give --allow-incomplete to copy this one if it can be repaired"
            ) from None
    if allow_incomplete:
        return _rank_holders(logs) if holder is None else [holder]
    if counts := {log.holder_count for log in logs.values()} - {None, len(numbers)}:
        raise InputError(
            f"cluster.toml lists {len(numbers)} holders, but a map log here was created with "
            f"{counts.pop()}; use the cluster's current file, or give --allow-incomplete"
        )
    try:
        saved_end = fetch_saved_end(cluster, token)
    except InputError as error:
        if not is_offline:
            raise InputError(
                f"no gateway confirms where the saved log ends ({error}). Give --token if this "
                "machine has no tokens/read, or --offline if the cluster saves no maps on any "
                "machine"
            ) from None
        saved_end = None
    logs = _drop_diverged_logs(cluster, logs, holder, saved_end)
    if saved_end is None and len(logs) < compute_majority(len(numbers)):
        risk = f"only {len(logs)} of {len(numbers)} logs are here, so another may have later maps"
        if holder is None:
            raise InputError(f"{risk}; name the holder with the longest log in --holder")
        print(f"No gateway confirms the end of holder-{holder}, and {risk}.")
    ranking = _rank_holders(logs)
    candidates = ranking if holder is None else [holder]
    positions = [_find_required_position(logs, ranking[0], len(numbers))]
    cause = "another holder's log on this machine is longer"
    if saved_end is not None:
        positions.append(saved_end)
        if saved_end.frame > positions[0].frame:
            cause = "the cluster has saved later maps"
    if sources := _wait_for_logs(cluster, candidates, positions):
        return sources
    end_time = configuration.band.format_time(logs[candidates[0]].window.end.frame)
    if sources := _list_complete_logs(cluster, ranking, positions):
        print(f"The log of holder-{candidates[0]} ends at {end_time}; using holder-{sources[0]}.")
        return sources
    raise InputError(
        f"the log of holder-{candidates[0]} ends at {end_time}, and {cause}; name the holder with "
        "the longest log in --holder on its machine, or give --allow-incomplete"
    )


def fetch_saved_end(cluster: Cluster, token: str | None) -> Position:
    """Return the end of the saved log, or raise with the reason why each gateway does not."""
    # A serving gateway's end answers a query that is at most this old, so one sent after this call.
    time.sleep(STATUS_TIMEOUT_S)
    causes = []
    for url in list_api_urls(apply_known_servers(cluster)):
        try:
            with create_subscriber(
                cluster.directory, [url], token, None, retry_timeout_s=GATEWAY_TIMEOUT_S
            ) as subscriber:
                return _request_saved_end(cluster, subscriber, url)
        except (InputError, OSError) as error:
            causes.append(str(error))
    raise InputError("; ".join(dict.fromkeys(causes)))


def _request_saved_end(cluster: Cluster, subscriber: Subscriber, url: str) -> Position:
    status = subscriber.get_status()
    if status.cluster_id != cluster.configuration.cluster_id:
        raise InputError(f"{url} belongs to another cluster")
    if not status.serving:
        raise InputError(f"{url} reaches no holder that knows the end")
    if status.active_coordinator is None:  # Without a leader, the holders' commit indexes lag.
        raise InputError(f"{url} reaches no active coordinator")
    if (frame := status.last_saved_frame) is None:
        return get_genesis(cluster.configuration)
    (last_map,) = subscriber.get_maps(frame, frame + 1)
    return Position(frame + 1, bytes.fromhex(last_map.hash))


def _drop_diverged_logs(
    cluster: Cluster, logs: dict[int, HolderLog], holder: int | None, saved_end: Position | None
) -> dict[int, HolderLog]:
    """Leave out the edited or superseded logs. Fail if they include `holder`, or are undecided."""
    conflicts = {
        frozenset((first, second))
        for first, second in permutations(logs, 2)
        if _contradicts(cluster, first, logs[second].window.saved)
    }
    diverged = find_outvoted_holders(
        conflicts, compute_majority(len(cluster.configuration.holders))
    )
    if saved_end is not None:
        diverged |= {number for number in logs if _contradicts(cluster, number, saved_end)}
    elif holder is None and (pairs := [pair for pair in conflicts if pair.isdisjoint(diverged)]):
        raise InputError(
            "the saved records of holder-{} and holder-{} differ, and no majority decides; name "
            "the right one in --holder".format(*sorted(pairs[0]))
        )
    if holder in diverged or diverged == logs.keys():
        raise InputError(
            f"the saved records of holder-{min(diverged) if holder is None else holder} differ "
            "from the cluster's; back up another holder"
        )
    diverged |= {number for number in logs if {number, holder} in conflicts}
    return {number: log for number, log in logs.items() if number not in diverged}


def _get_database_path(cluster: Cluster, holder: int) -> Path:
    return cluster.get_data_directory(NodeId(Role.HOLDER, holder)) / DATABASE_NAME


@contextmanager
def _open_log(cluster: Cluster, holder: int) -> Iterator[HolderLog]:
    path = _get_database_path(cluster, holder)
    with closing(SqliteStore(path, get_genesis(cluster.configuration), read_only=True)) as store:
        yield HolderLog(store)


def _read_log(cluster: Cluster, holder: int) -> HolderLog | None:
    with suppress(*_READ_ERRORS), _open_log(cluster, holder) as log:
        return log
    return None


def _contradicts(cluster: Cluster, holder: int, position: Position) -> bool:
    """An unreadable log contradicts nothing. Its copy fails verification."""
    with suppress(*_READ_ERRORS), _open_log(cluster, holder) as log:
        return log.match_position(position) is False
    return False


def _find_database(cluster: Cluster) -> int:
    for node in cluster.configuration.list_nodes(Role.HOLDER):
        if _get_database_path(cluster, node.number).exists():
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


def _wait_for_logs(cluster: Cluster, holders: list[int], positions: list[Position]) -> list[int]:
    """Return the `holders` whose logs reach `positions`, once there are any."""
    deadline = time.monotonic() + CATCH_UP_TIMEOUT_S
    while True:
        sources = _list_complete_logs(cluster, holders, positions)
        if sources or time.monotonic() >= deadline:
            return sources
        time.sleep(POLL_INTERVAL_S)


def _list_complete_logs(
    cluster: Cluster, holders: list[int], positions: list[Position]
) -> list[int]:
    return [
        number
        for number in holders
        if (log := _read_log(cluster, number))
        and all(map(log.window.includes, positions))
        and not _contradicts(cluster, number, positions[-1])
    ]
