"""Operators' commands: `fleet`, `receiver` and `roster`."""

import re
import sys
from collections import defaultdict
from typing import Annotated

import typer

from spectrum_watch.api import (
    ChangeList,
    ReceiverHistory,
    ReceiverReport,
    RegionCoverage,
    RosterActionName,
    RosterChange,
    SavedChange,
)
from spectrum_watch.cli import parsing, queries, tables
from spectrum_watch.cli.options import JsonOption, print_json
from spectrum_watch.cli.queries import QUERY_TIMEOUT_S, FromOption, ToOption, inject_subscriber
from spectrum_watch.cli.tables import format_ids, print_table
from spectrum_watch.client.subscriber import Subscriber, UnconfirmedDiscardError
from spectrum_watch.configuration import MAX_RECEIVER_COUNT
from spectrum_watch.errors import InputError

LATE_ROW_COUNT = 20

_ACTION_HELP: dict[RosterActionName, str] = {
    "add": "Put configured receivers on the roster.",
    "retire": "Take receivers off the roster, which lowers the count that a map needs.",
    "quarantine": (
        "Exclude receivers from maps. They stay on the roster. Retired ones are excluded from the "
        "recovery of earlier frames. Frames that need them stay open."
    ),
    "release": "End receivers' quarantine.",
}

IdsArgument = Annotated[list[str], typer.Argument(help="Such as 7 10-19.", show_default=False)]
ReasonOption = Annotated[str, typer.Option(help="Saved in the log with the change.")]

roster = typer.Typer(help="Change the roster while maps are published.", no_args_is_help=True)


@inject_subscriber()
def show_fleet(subscriber: Subscriber, as_json: JsonOption = False) -> None:
    """Show the margin above 60%, coverage per region, and receivers by state."""
    report = subscriber.get_fleet()
    if as_json:
        print_json(report)
        return
    print(
        f"{report.contributor_count} of {report.roster_size} receivers contributed to the latest "
        f"map. A map needs {report.quorum}, so the margin is {report.quorum_margin}.\n"
    )
    print_table(
        ("Region", ">Roster", ">Contributing", ">Coverage", ">Late", ">Round trip ms"),
        (
            (
                item.region,
                item.roster_size,
                item.contributor_count,
                "-" if item.coverage is None else f"{item.coverage:.1%}",
                *_format_delay(item),
            )
            for item in report.regions
        ),
    )
    groups = defaultdict(list)
    for item in report.receivers:
        link = "lagging" if item.lagging else "connected" if item.connected else "disconnected"
        groups[item.state, link, item.problem or "-"].append(item.id)
    print()
    print_table(
        ("State", "Link", "Problem", ">Count", "Receivers"),
        ((*key, len(ids), format_ids(ids)) for key, ids in sorted(groups.items())),
    )
    late = [item for item in report.receivers if item.late_share]
    late.sort(key=lambda item: -item.late_share)
    if late:
        print(f"\n{len(late)} receivers were late for recent maps. Most often:")
        print_table(
            (">Receiver", "Region", ">Late", ">Round trip ms"),
            ((item.id, item.region, *_format_delay(item)) for item in late[:LATE_ROW_COUNT]),
        )


def _format_delay(item: ReceiverReport | RegionCoverage) -> tuple[str, object]:
    return f"{item.late_share:.1%}", "-" if item.round_trip_ms is None else item.round_trip_ms


@inject_subscriber()
def show_receiver(
    subscriber: Subscriber,
    receiver_id: Annotated[int, typer.Argument(min=0, show_default=False)],
    start: FromOption = "-1h",
    end: ToOption = "now",
    limit: Annotated[int, typer.Option(min=1, max=1000, help="The most spans to list.")] = 50,
    as_json: JsonOption = False,
) -> None:
    """Show which of a receiver's measurements were used, and why the others were not."""
    history = subscriber.get_object(
        f"/v1/receivers/{receiver_id}",
        ReceiverHistory,
        parsing.parse_interval(start, end) | {"limit": limit, "recovered": True},
        timeout_s=QUERY_TIMEOUT_S,
    )
    if as_json:
        print_json(history)
        return
    print(f"Receiver {receiver_id}, {tables.format_interval(history.interval)}")
    print(f"Frames: {tables.format_counts(history.frame_counts.items())}\n")
    print_table(
        ("From", "To", ">Frames", "Measurements"),
        (
            (span.from_time, span.to_time, f"{span.to_frame - span.from_frame:,}", span.fate)
            for span in history.spans
        ),
    )
    if history.next_frame is not None:
        print(f"More spans follow; continue with --from frame:{history.next_frame}")


@roster.command("log")
@inject_subscriber()
def list_changes(subscriber: Subscriber, as_json: JsonOption = False) -> None:
    """List the latest changes of the roster, licences, sites and quiet level."""
    query = {"all_kinds": True}
    report = subscriber.get_object("/v1/changes", ChangeList, query, timeout_s=QUERY_TIMEOUT_S)
    if as_json:
        print_json(report)
    elif report.changes:
        print_table(
            ("Time", "Frame", "Change", "Token", "Reason"), map(describe_change, report.changes)
        )
    else:
        print("No change has been made.")


def parse_receiver_ids(texts: list[str]) -> list[int]:
    ids: set[int] = set()
    for text in " ".join(texts).replace(",", " ").split():
        match = re.fullmatch(r"(\d{1,5})(?:-(\d{1,5}))?", text)
        if not match or not int(match[1]) <= int(match[2] or match[1]) < MAX_RECEIVER_COUNT:
            raise InputError(f"{text!r} is not a receiver id or an ascending range such as 10-19")
        ids.update(range(int(match[1]), int(match[2] or match[1]) + 1))
    return sorted(ids)


def describe_change(change: SavedChange) -> tuple[str, int, str, str, str]:
    if item := change.roster_change:
        description, reason = f"{item.action} {format_ids(item.receiver_ids)}", item.reason
    elif sites := change.site_change:
        description, reason = f"set sites {tables.format_ranges(sites.receiver_ids)}", sites.reason
    elif setting := change.setting_change:
        description, reason = tables.replace_unprintable(setting.description), ""
    elif change.retention_change:
        description, reason = change.retention_change, ""
    elif quiet := change.quiet_level_change:
        description, reason = f"set quiet level {tables.format_level(quiet.level_db)}", quiet.reason
        if quiet.level_db is None:
            description = "learn quiet level"
    else:
        description, reason = f"load {change.licence_count:,} licences", ""
    return change.time, change.frame, description, change.author, reason


def print_change(change: SavedChange, as_json: bool) -> None:
    if as_json:
        print_json(change)
    else:
        print(f"Saved at frame {change.frame} ({change.time}): {describe_change(change)[2]}")


def _create_roster_command(action: RosterActionName) -> queries.Command:
    @inject_subscriber("admin")
    def change_roster(
        subscriber: Subscriber,
        ids: IdsArgument,
        reason: ReasonOption = "",
        as_json: JsonOption = False,
    ) -> None:
        request = RosterChange(action, parse_receiver_ids(ids), reason)
        print_change(subscriber.change_roster(request), as_json)

    return change_roster


for _action, _help in _ACTION_HELP.items():
    roster.command(_action, help=_help)(_create_roster_command(_action))


@roster.command("discard")
@inject_subscriber("admin")
def discard_receivers(
    subscriber: Subscriber,
    ids: IdsArgument,
    max_frames: Annotated[
        int | None,
        typer.Option(min=0, help="Do not ask, and refuse if more frames could close."),
    ] = None,
    reason: ReasonOption = "",
    as_json: JsonOption = False,
) -> None:
    """Give up retired receivers' measurements. Frames that need them close for good."""
    request = RosterChange("discard", parse_receiver_ids(ids), reason)
    if max_frames is not None:
        request.max_frame_count = max_frames
    try:
        change = subscriber.change_roster(request)
    except UnconfirmedDiscardError as error:
        warning = (
            f"up to {error.frame_count:,} frames that await recovery would close for good "
            f"without receivers {format_ids(request.receiver_ids)}"
        )
        if max_frames is not None or not sys.stdin.isatty():
            raise InputError(f"{warning}; confirm with --max-frames {error.frame_count}") from None
        typer.confirm(f"{warning.capitalize()}. Discard?", abort=True, err=True)
        request.max_frame_count = error.frame_count
        change = subscriber.change_roster(request)
    print_change(change, as_json)
