"""What the commands over the HTTP API share: options, a connection, and paging."""

import functools
import inspect
import sys
from collections.abc import Callable, Iterator
from datetime import datetime
from itertools import chain, islice
from multiprocessing.pool import ThreadPool
from typing import Annotated, Any, Concatenate, Literal, TypeVar

import msgspec
import typer

from spectrum_watch.api import (
    MAX_LIST_SIZE,
    AlertPage,
    EmissionPage,
    IncidentPage,
    convert_to_frame,
)
from spectrum_watch.cli.options import (
    AuthorityOption,
    ClusterOption,
    TokenOption,
    UrlOption,
    create_subscriber,
    format_json,
)
from spectrum_watch.cli.parsing import parse_instant
from spectrum_watch.cli.tables import print_caveats, print_lines
from spectrum_watch.client.subscriber import GatewayUnavailableError, Subscriber

QUERY_TIMEOUT_S = 60.0
TERMINAL_ROW_LIMIT = 50
TIME_HELP = "RFC 3339 with a zone, a duration ago such as -15m, or frame:N."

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


def send_json(subscriber: Subscriber, method: str, path: str, body: msgspec.Struct) -> bytes:
    return subscriber.open_response(
        method, path, content=msgspec.json.encode(body), timeout_s=QUERY_TIMEOUT_S, stream=False
    ).content


def resolve_frame(subscriber: Subscriber, text: str, now: datetime | None = None) -> int | None:
    """Return the frame in progress at the time `text`, or None for "now"."""
    instant, band = parse_instant(text, now=now), subscriber.get_status().band
    if "time" not in instant:
        return instant.get("frame")
    return max(0, convert_to_frame(band, datetime.fromisoformat(instant["time"])))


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
    observation = first_page.observation

    def iterate_items() -> Iterator[Any]:
        for page in chain([first_page], pages):
            observation.includes_unknown_regions |= page.observation.includes_unknown_regions
            observation.depends_on_recovery |= page.observation.depends_on_recovery
            yield from getattr(page, name)

    items = iterate_items()
    if as_json:
        print_lines(map(format_json, islice(items, limit)))
    elif not print_items(islice(items, limit)):
        print(describe_empty(first_page))
    if limit and next(items, None):
        print(f"Only the first {limit:,} are shown; --limit 0 shows all.", file=sys.stderr)
    if isinstance(first_page, IncidentPage) and first_page.regrouping:
        print(
            "Recovered maps or positions are still being grouped; this can change.", file=sys.stderr
        )
    print_caveats(observation)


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


def report_outage(error: GatewayUnavailableError) -> None:
    print(f"retrying: {error}", file=sys.stderr)
