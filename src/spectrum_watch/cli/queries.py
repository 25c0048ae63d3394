"""What the commands over the HTTP API share: a connection, and times and frequencies as text."""

import functools
import inspect
import re
import sys
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from itertools import chain, islice
from multiprocessing.pool import ThreadPool
from typing import Annotated, Any, Concatenate, Literal, TypeVar

import typer

from spectrum_watch.api import MAX_LIST_SIZE, AlertPage, EmissionPage, IncidentPage
from spectrum_watch.cli.options import (
    AuthorityOption,
    ClusterOption,
    TokenOption,
    UrlOption,
    create_subscriber,
    format_json,
)
from spectrum_watch.cli.tables import print_caveats, print_lines
from spectrum_watch.client.subscriber import GatewayUnavailableError, Subscriber
from spectrum_watch.configuration import UNIX_EPOCH
from spectrum_watch.errors import InputError
from spectrum_watch.formats.cells import FREQUENCY_HZ

QUERY_TIMEOUT_S = 60.0
UNIT_HZ = {unit: 10**exponent for unit, exponent in FREQUENCY_HZ.exponents.items()}
TERMINAL_ROW_LIMIT = 50
TIME_HELP = "RFC 3339 with a zone, a duration ago such as -15m, or frame:N."

_UNIT_SECONDS = {"ms": 0.001, "s": 1, "m": 60, "min": 60, "h": 3600, "d": 86_400}
_NUMBER = r"(\d{1,15}(?:\.\d+)?)"

FromOption = Annotated[str, typer.Option("--from", metavar="TIME", help=TIME_HELP)]
ToOption = Annotated[str, typer.Option("--to", metavar="TIME", help="Exclusive.")]
LowOption = Annotated[
    str | None, typer.Option(metavar="FREQUENCY", help="Lower edge, such as 430MHz.")
]
HighOption = Annotated[str | None, typer.Option(metavar="FREQUENCY", help="Upper edge.")]
LimitOption = Annotated[
    int | None,
    typer.Option(min=0, help="The most rows; 0 for all. Default: 50 in a terminal, else all."),
]

Command = Callable[..., None]
Page = TypeVar("Page", AlertPage, EmissionPage, IncidentPage)
Item = TypeVar("Item")


def inject_subscriber(
    access: Literal["read", "admin"] = "read",
) -> Callable[[Callable[Concatenate[Subscriber, ...], None]], Command]:
    """Replace a command's first parameter, a `Subscriber`, with the options that create one."""

    def decorate(command: Callable[Concatenate[Subscriber, ...], None]) -> Command:
        def run_command(
            *,
            cluster_directory: ClusterOption = None,
            url: UrlOption = None,
            token: TokenOption = None,
            authority: AuthorityOption = None,
            **arguments: Any,
        ) -> None:
            with create_subscriber(
                cluster_directory, url, token, authority, access=access
            ) as subscriber:
                command(subscriber, **arguments)

        _, *own = inspect.signature(command).parameters.values()
        *shared, _ = inspect.signature(run_command).parameters.values()
        functools.update_wrapper(run_command, command)
        run_command.__annotations__ = {item.name: item.annotation for item in own + shared}
        run_command.__signature__ = inspect.Signature(own + shared)  # type: ignore[attr-defined]
        return run_command

    return decorate


def parse_frequency(text: str | None) -> float | None:
    """Return Hz. A bare number is refused, because it is as often meant as MHz."""
    if text is None:
        return None
    match = re.fullmatch(rf"{_NUMBER} ?([kmg]?hz)", text.strip().lower())
    if not match:
        raise InputError(f"{text!r} is not a frequency with a unit, such as 433.92MHz")
    return float(Decimal(match[1]) * UNIT_HZ[match[2]])


def parse_duration(text: str) -> float:
    """Return seconds."""
    match = re.fullmatch(rf"{_NUMBER} ?([a-z]+)", text.strip())
    if not match or match[2] not in _UNIT_SECONDS:
        raise InputError(f"{text!r} is not a duration such as 50ms, 30s, 15m, 2h or 7d")
    return float(match[1]) * _UNIT_SECONDS[match[2]]


def parse_instant(text: str, prefix: str = "", now: datetime | None = None) -> dict[str, Any]:
    """Return the query parameter `PREFIXframe` or `PREFIXtime`, or none for the latest map."""
    text = text.strip()
    if text == "now":
        return {}
    if match := re.fullmatch(r"frame:(\d{1,15})", text):
        return {f"{prefix}frame": int(match[1])}
    try:
        if match := re.fullmatch(r"(?:now)?-(.+)|(.+) ago", text):
            elapsed = timedelta(seconds=parse_duration(match[1] or match[2]))
            instant = (now or datetime.now(UTC)) - elapsed
        else:
            instant = datetime.fromisoformat(re.sub(r" ?UTC$", "Z", text.upper()))
    except (ValueError, OverflowError):
        raise InputError(
            f"{text!r} is not a time such as 2027-01-08T14:30:00Z, -15m, now or frame:N"
        ) from None
    if instant.tzinfo is None:
        example = instant.isoformat()
        raise InputError(f"{text!r} has no time zone; write {example}Z for UTC, or give an offset")
    return {f"{prefix}time": instant.isoformat()}


def parse_interval(start: str, end: str, now: datetime | None = None) -> dict[str, Any]:
    now = now or datetime.now(UTC)
    if not (parameters := parse_instant(start, "from_", now)):
        raise InputError("the interval cannot start now; give an earlier time, such as -15m")
    return parameters | parse_instant(end, "to_", now)


def resolve_frame(subscriber: Subscriber, text: str, now: datetime | None = None) -> int | None:
    """Return the frame in progress at the time `text`, or None for "now"."""
    instant, band = parse_instant(text, now=now), subscriber.get_status().band
    if "time" not in instant:
        return instant.get("frame")
    elapsed = datetime.fromisoformat(instant["time"]) - UNIX_EPOCH
    return max(0, elapsed // timedelta(milliseconds=band.frame_period_ms))


def print_list(
    subscriber: Subscriber,
    name: str,
    page_type: type[Page],
    parameters: dict[str, Any],
    limit: int | None,
    print_items: Callable[[Iterator[Any]], int],
    describe_empty: Callable[[Page], str],
    as_json: bool,
) -> None:
    """Print the items of `/v1/NAME`, or why there are none, and then what limits the answer."""
    limit = _resolve_limit(limit)
    pages = iterate_pages(subscriber, f"/v1/{name}", page_type, parameters, limit)
    first_page = next(pages)
    items = (item for page in chain([first_page], pages) for item in getattr(page, name))
    if as_json:
        print_lines(map(format_json, islice(items, limit)))
    elif not print_items(islice(items, limit)):
        print(describe_empty(first_page))
    if limit and next(items, None):
        print(f"Only the first {limit:,} are shown; --limit 0 shows all.", file=sys.stderr)
    print_caveats(first_page.observation)


def iterate_pages(
    subscriber: Subscriber,
    path: str,
    page_type: type[Page],
    parameters: dict[str, Any],
    limit: int | None,
) -> Iterator[Page]:
    """Yield every page. The first one fixes the interval, so a growing log cannot prolong it.

    The gateway computes the next page while the caller prints the current one.
    """
    get_page = functools.partial(subscriber.get_object, path, page_type, timeout_s=QUERY_TIMEOUT_S)
    parameters = parameters | {"limit": min((limit or MAX_LIST_SIZE) + 1, MAX_LIST_SIZE)}
    page = get_page(parameters)
    parameters |= {"to_frame": page.interval.to_frame, "to_time": None}
    with ThreadPool(1) as pool:  # Unlike an executor, it does not delay the exit for a request.
        while page.next_cursor is not None:
            next_page = pool.apply_async(get_page, [parameters | {"cursor": page.next_cursor}])
            yield page
            page = next_page.get()
    yield page


def _resolve_limit(limit: int | None) -> int | None:
    """Return the most rows to print. Output to a file or a pipe is never cut by default."""
    if limit is None and sys.stdout.isatty():
        return TERMINAL_ROW_LIMIT
    return limit or None


def parse_edges(low: str | None, high: str | None) -> dict[str, Any]:
    return {"low_hz": parse_frequency(low), "high_hz": parse_frequency(high)}


def follow_stream(open_stream: Callable[[Item | None], Iterator[Item]]) -> Iterator[Item]:
    """Report and wait out outages. `open_stream` resumes after the last item, if there is one."""
    last_item = None
    while True:
        try:
            for item in open_stream(last_item):
                last_item = item
                yield item
        except GatewayUnavailableError as error:
            print(f"retrying: {error}", file=sys.stderr)
