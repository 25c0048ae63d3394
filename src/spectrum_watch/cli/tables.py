"""Plain-text tables. Rows are never wrapped or cut, so they survive `grep` and narrow windows."""

import sys
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import islice, repeat

from rich.cells import cell_len

from spectrum_watch.api import ChannelRange, Interval, Licence, Observation
from spectrum_watch.cli.options import console
from spectrum_watch.protocol.bitmaps import Ranges, convert_to_ranges

BATCH_ROW_COUNT = 1000


def print_table(headings: Sequence[str], rows: Iterable[Sequence[object]]) -> int:
    """Return the row count, and print nothing if it is 0. A heading with ">" aligns right.

    Rows are printed in batches, in constant memory, so a column can widen further down.
    """
    labels = [heading.removeprefix(">") for heading in headings]
    widths, row_count, remaining = list(map(cell_len, labels)), 0, iter(rows)
    while batch := list(islice(remaining, BATCH_ROW_COUNT)):
        columns = []
        for index, cells in enumerate(zip(labels, *batch, strict=True)):
            pad = str.rjust if headings[index].startswith(">") else str.ljust
            padded, widths[index] = _pad_column(list(map(str, cells)), widths[index], pad)
            columns.append(padded)
        heading, *lines = map(str.rstrip, map("  ".join, zip(*columns, strict=True)))
        if not row_count:
            console.print(heading, style="bold", soft_wrap=True)
        text = "\n".join(lines)
        print(text.encode(sys.stdout.encoding, "backslashreplace").decode(sys.stdout.encoding))
        row_count += len(batch)
    return row_count


def print_lines(lines: Iterator[str]) -> int:
    """Print in batches, since a system call per line would take longer than the query."""
    line_count = 0
    while batch := list(islice(lines, BATCH_ROW_COUNT)):
        print("\n".join(batch), flush=True)
        line_count += len(batch)
    return line_count


def print_licences(licences: Iterable[Licence]) -> None:
    print_table(
        (
            "Licence",
            "Holder",
            ">Low MHz",
            ">High MHz",
            "Valid from",
            "Valid until (exclusive)",
            "Area",
        ),
        (
            (
                item.id,
                item.holder,
                f"{item.low_hz / 1e6:.5f}",
                f"{item.high_hz / 1e6:.5f}",
                *(
                    instant.isoformat().replace("+00:00", "Z") if instant else "-"
                    for instant in (item.valid_from, item.valid_until)
                ),
                f"{item.radius_km:g} km around {item.latitude}, {item.longitude}"
                if item.radius_km
                else "everywhere",
            )
            for item in licences
        ),
    )


def format_megahertz(frequency_hz: float) -> str:
    return f"{frequency_hz / 1e6:.3f}"


def format_percent(fraction: float | None) -> str:
    """Never rounds to 0% or 100%, so a single burst or unobserved frame still shows."""
    if fraction is None:
        return "unknown"
    if 0 < fraction < 1e-5:
        return "<0.001%"
    return ">99.999%" if 1 - 1e-5 < fraction < 1 else f"{fraction:.3%}"


def format_interval(interval: Interval) -> str:
    return f"{interval.from_time} to {interval.to_time}"


def format_channels(channels: ChannelRange) -> str:
    first, last = channels.first_channel, channels.last_channel
    numbers = f"channel {first}" if first == last else f"channels {first}-{last}"
    return (
        f"{format_megahertz(channels.low_hz)}-{format_megahertz(channels.high_hz)} MHz ({numbers})"
    )


def format_counts(counts: Iterable[tuple[str, int]]) -> str:
    return ", ".join(f"{count:,} {name}" for name, count in counts if count)


def format_ids(ids: Iterable[int]) -> str:
    return format_ranges(convert_to_ranges(sum(1 << number for number in set(ids))))


def format_ranges(ranges: Ranges) -> str:
    return ",".join(str(first) if first == last else f"{first}-{last}" for first, last in ranges)


def _pad_column(
    cells: list[str], min_width: int, pad: Callable[[str, int], str]
) -> tuple[list[str], int]:
    """Return the cells padded to one width on a terminal, and that width."""
    text = "".join(cells)
    if text.isascii() and text.isprintable():
        width = max(min_width, *map(len, cells))
        return list(map(pad, cells, repeat(width))), width
    cells = list(map(replace_unprintable, cells))
    width = max(min_width, *map(cell_len, cells))
    return [pad(cell, width + len(cell) - cell_len(cell)) for cell in cells], width


def replace_unprintable(text: str) -> str:
    """Users' and peers' text must not reach the terminal as control codes."""
    if text.isprintable():
        return text
    return "".join(character if character.isprintable() else " " for character in text)


def format_map_status(status: str | None, method: str | None) -> str:
    return f"{status} (covariance)" if method == "covariance" else str(status)


def format_level(level_db: float | None) -> str:
    return "unknown" if level_db is None else f"{level_db:.1f} dB"


def describe_detection_limit(limit_db: float | None) -> str:
    if limit_db is None:
        return "The detection limit is unknown."
    return f"The detection limit is {format_level(limit_db)}: a weaker emitter can be unlisted."


def list_caveats(observation: Observation) -> Iterator[str]:
    """Yield what limits an answer about an interval, and whether it uses recovered maps."""
    if observation.stale_s is not None:
        yield f"The log is stale: its latest map is {observation.stale_s:,.0f} s old."
    if count := observation.truncated_count:
        yield f"{count:,} frames have been archived; their coverage and positions are not shown."
    if count := observation.frame_counts["insufficient"]:
        awaiting_count = observation.awaiting_recovery_count
        yield f"{count:,} frames have no map; {awaiting_count:,} of them await recovery."
    if observation.depends_on_recovery:
        yield "The recovery of an outage is unfinished, and can still change this list."
    if count := observation.frame_counts["saturated"] - observation.covariance_count:
        yield f"{count:,} maps are saturated, and list only some of the occupied channels."
    if count := observation.covariance_count:
        yield f"{count:,} saturated maps are resolved by covariance, down to the detection limit."
    for name, count in observation.uncovered_regions.items():
        yield f"Under half of region {replace_unprintable(name)} contributed to {count:,} maps."
    if observation.includes_unknown_regions:
        yield "Items without levels are included: their region is unknown."
    if observation.recovered_count:
        yield f"{observation.recovered_count:,} maps were recovered after an outage."


def print_caveats(observation: Observation) -> None:
    """Print to stderr, so that a list on stdout stays machine-readable."""
    sys.stdout.flush()
    for caveat in list_caveats(observation):
        print(caveat, file=sys.stderr)
