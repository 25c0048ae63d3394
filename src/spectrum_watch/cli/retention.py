"""The `truncate` and `retention` commands."""

import os
import re
import sys
import time
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from spectrum_watch import api
from spectrum_watch.api.retention import MAX_RETENTION_S, MIN_RETENTION_S, format_retention
from spectrum_watch.cli.options import JsonOption, print_json, show_progress
from spectrum_watch.cli.parsing import parse_duration
from spectrum_watch.cli.queries import QUERY_TIMEOUT_S, inject_subscriber, send_json
from spectrum_watch.cli.reporting import print_rows
from spectrum_watch.client.subscriber import GatewayUnavailableError, Subscriber
from spectrum_watch.durability import sync_path
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.records import compute_genesis_hash
from spectrum_watch.protocol.replication import Position

if TYPE_CHECKING:
    from spectrum_watch.replication.archive import Archive

POLL_INTERVAL_S = 0.2
SNAPSHOT_FAILURE_TIMEOUT_S = 60.0
NICENESS = 10
"""Archiving keeps a core busy, possibly on a server."""
_DAYS_PER_UNIT = {"day": 1, "month": 31, "year": 366}
"""The longest of each, so that no map is removed early."""

retention = typer.Typer(help="Set how long the holders keep maps.", no_args_is_help=True)


@inject_subscriber("admin")
def truncate_log(
    subscriber: Subscriber,
    before_frame: Annotated[
        int, typer.Option(min=0, help="The oldest frame to keep.", show_default=False)
    ],
    archive: Annotated[
        Path,
        typer.Option(
            metavar="DIRECTORY", file_okay=False, help="On this machine.", show_default=False
        ),
    ],
) -> None:
    """Archive the maps before a frame, and remove them from the cluster. Needs an admin token."""
    from spectrum_watch.replication.archive import Archive, ArchiveError, read_segments

    status = _fetch_current_status(subscriber)
    frames = range(status.oldest_frame, before_frame)
    if not frames:
        print(f"Nothing to remove: the oldest map is that of frame {status.oldest_frame}.")
        return
    _check_removable(status, before_frame)
    os.nice(NICENESS)
    _create_directory(archive)
    target = Archive(archive, compute_genesis_hash(status))
    target.check_identity()
    missing = range(target.find_end_frame(frames.start), frames.stop)
    segments = read_segments(partial(_fetch_segment, subscriber), missing)
    _follow_progress("Archiving frames", missing, target.add_segments(segments))
    _wait_for_index(subscriber)
    _send_order(subscriber, target, frames)
    print(
        f"{archive} has frames {frames.start} to {frames[-1]}, and their removal is ordered. "
        "Waiting for a gateway's snapshot, to verify the archive again before the removal.",
        flush=True,
    )
    while _wait_for_snapshot(subscriber, before_frame):
        try:
            _send_order(subscriber, target, frames)
        except ArchiveError as error:
            raise ArchiveError(
                f"{error}. Move any damaged file away, and repeat this command"
            ) from None
        except GatewayUnavailableError as error:
            print(f"retrying: {error}", file=sys.stderr)
    print(f"The log now starts at frame {before_frame}, {status.band.format_time(before_frame)}.")


@retention.command("show")
@inject_subscriber()
def show_retention(subscriber: Subscriber, as_json: JsonOption = False) -> None:
    """Show the setting and the oldest map."""
    _print_retention(subscriber, subscriber.get_object("/v1/retention", api.Retention), as_json)


@retention.command("set")
@inject_subscriber("admin")
def set_retention(
    subscriber: Subscriber,
    duration: Annotated[
        str, typer.Argument(help="Such as 13months, 400d or forever.", show_default=False)
    ],
    as_json: JsonOption = False,
) -> None:
    """Archive and remove maps once they are this old. Needs an admin token."""
    setting = api.RetentionSetting(parse_retention(duration))
    if setting.duration_s is not None:  # Only a gateway with an archive accepts it.
        with suppress(GatewayUnavailableError):
            any(item.has_archive for item in _iterate_states(subscriber))
    content = send_json(subscriber, "PUT", "/v1/retention", setting)
    _print_retention(subscriber, msgspec.json.decode(content, type=api.Retention), as_json)


@retention.command("verify")
@inject_subscriber("admin")
def verify_archive(
    subscriber: Subscriber,
    directory: Annotated[Path, typer.Argument(help="An archive.", show_default=False)],
) -> None:
    """Check that an archive's records lead, without a gap, to the log's. Needs an admin token."""
    from spectrum_watch.replication.archive import SUPERSEDED_LOG_ADVICE, Archive, ArchiveError

    status = _fetch_current_status(subscriber)
    archive = Archive(directory, compute_genesis_hash(status))
    if not (files := archive.list_files()):
        raise ArchiveError(f"{directory} has no archive file")
    frames = range(files[0].start, max(status.oldest_frame, *(file.stop for file in files)))
    end = _verify_frames(archive, frames)
    segment = _fetch_segment(subscriber, max(end.frame - 1, status.oldest_frame))
    if LogWindow.from_records(segment.previous_hash, segment.records).find_position(end) is None:
        raise ArchiveError(
            f"the records in {directory} are not those of this cluster's log: "
            + SUPERSEDED_LOG_ADVICE
        )
    start_time, end_time = map(status.band.format_time, (frames.start, frames.stop))
    print(f"{directory} has the log's records from {start_time} to {end_time}.")
    if status.first_frame < (lacked_end := min(frames.start, status.oldest_frame)):
        start_time, end_time = map(status.band.format_time, (status.first_frame, lacked_end))
        print(f"It lacks the maps from {start_time} to {end_time}, which the cluster has removed.")


def parse_retention(text: str) -> float | None:
    """Return seconds, or None for `forever`."""
    text = text.strip().lower()
    if text == "forever":
        return None
    if match := re.fullmatch(r"(\d{1,6}) ?(day|month|year)s?", text):
        duration_s = 86_400.0 * int(match[1]) * _DAYS_PER_UNIT[match[2]]
    elif re.fullmatch(r"[\d.]+ ?(s|min|h|d)", text):  # Not `m`, which may mean months.
        duration_s = parse_duration(text)
    else:
        raise InputError(f"{text!r} is not a duration such as 13months, 400d, 30min or forever")
    if not MIN_RETENTION_S <= duration_s <= MAX_RETENTION_S:
        raise InputError(f"the duration is {text}, but must be from 1min to 100years")
    return duration_s


def _fetch_current_status(subscriber: Subscriber) -> api.ClusterStatus:
    subscriber.get_end_frame()  # It fails unless a gateway's log is current.
    return subscriber.get_status()


def _check_removable(status: api.ClusterStatus, before_frame: int) -> None:
    if before_frame > (last_frame := status.last_saved_frame or status.first_frame):
        raise InputError(f"--before-frame is {before_frame}, after the latest map, {last_frame}")
    if status.awaiting_recovery and before_frame > (frame := status.awaiting_recovery[0][0]):
        raise InputError(
            f"frame {frame} ({status.band.format_time(frame)}) awaits recovery, so --before-frame "
            "can be at most that"
        )


def _create_directory(directory: Path) -> None:
    missing = [path for path in (directory, *directory.parents) if not path.exists()]
    directory.mkdir(parents=True, exist_ok=True)
    for path in missing:
        sync_path(path.parent)


def _fetch_segment(subscriber: Subscriber, frame: int) -> Segment:
    response = subscriber.open_response(
        "GET", "/v1/records", {"frame": frame}, timeout_s=QUERY_TIMEOUT_S, stream=False
    )
    return Segment(0, *msgspec.msgpack.decode(response.content, type=tuple[bytes, list[bytes]]))


def _follow_progress(description: str, frames: range, end_frames: Iterator[int]) -> None:
    with show_progress(description, len(frames)) as set_completed:
        for end_frame in end_frames:
            set_completed(min(end_frame, frames.stop) - frames.start)


def _verify_frames(archive: "Archive", frames: range) -> Position:
    with show_progress("Verifying frames", len(frames)) as set_completed:
        for end in archive.verify_frames(frames):
            set_completed(min(end.frame, frames.stop) - frames.start)
    return end


def _send_order(subscriber: Subscriber, archive: "Archive", frames: range) -> None:
    end = _verify_frames(archive, frames)
    order = api.TruncationOrder(frames.stop, frames.start, end.frame, end.hash.hex())
    send_json(subscriber, "POST", "/v1/truncation", order)


def _iterate_states(subscriber: Subscriber) -> Iterator[api.Retention]:
    return subscriber.iterate_answers("/v1/retention", api.Retention)


def _wait_for_index(subscriber: Subscriber) -> None:
    """A gateway whose index is behind would save the order, but could not confirm it."""
    deadline = time.monotonic() + SNAPSHOT_FAILURE_TIMEOUT_S
    while True:
        try:
            next(_iterate_states(subscriber))
            return
        except GatewayUnavailableError:
            if time.monotonic() >= deadline:
                raise


def _wait_for_snapshot(subscriber: Subscriber, frame: int) -> bool:
    """Return whether the cut at `frame` awaits a verification, or else is saved.

    The next request goes to the gateway that awaits it. Fails once every gateway has had a problem
    for `SNAPSHOT_FAILURE_TIMEOUT_S`.
    """
    reported_problems, deadline = set[str](), time.monotonic() + SNAPSHOT_FAILURE_TIMEOUT_S
    while True:
        problems: set[str | None] = set()
        try:
            for state in _iterate_states(subscriber):
                if state.oldest_frame >= frame:
                    return False
                if state.awaits_verification and state.ordered_frame == frame:
                    return True
                if state.awaits_verification and not state.has_archive:
                    raise InputError(
                        f"the removal of more maps is ordered already; complete it with "
                        f"--before-frame {state.ordered_frame}"
                    )
                problems.add(state.problem)
        except GatewayUnavailableError as error:
            problems.add(str(error))
        causes = sorted(filter(None, problems))
        if None in problems:
            deadline = time.monotonic() + SNAPSHOT_FAILURE_TIMEOUT_S
        elif time.monotonic() >= deadline:
            raise GatewayUnavailableError(
                f"no gateway can make the snapshot: {'; '.join(causes)}. The order stays saved, so "
                "repeat this command afterwards"
            )
        for cause in set(causes) - reported_problems:
            print(f"retrying: {cause}", file=sys.stderr)
        reported_problems.update(causes)
        time.sleep(POLL_INTERVAL_S)


def _print_retention(subscriber: Subscriber, state: api.Retention, as_json: bool) -> None:
    if as_json:
        print_json(state)
        return
    format_time = subscriber.get_status().band.format_time
    rows = {
        "Maps are kept": format_retention(state.duration_s),
        "Oldest map": f"frame {state.oldest_frame}, {format_time(state.oldest_frame)}",
        "Holders store from": f"frame {state.stored_frame}, {format_time(state.stored_frame)}",
    }
    if state.ordered_frame > state.oldest_frame:
        rows["Being removed"] = f"the maps before {format_time(state.ordered_frame)}"
    if state.awaits_verification and not state.has_archive:
        rows["Waiting for"] = (
            f"`truncate --before-frame {state.ordered_frame}` to verify its archive"
        )
    if state.problem:
        rows["Problem"] = state.problem
    print_rows(rows)
