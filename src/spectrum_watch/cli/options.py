"""Options and helpers that several commands share."""

import math
import re
import ssl
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Annotated, Literal

import msgspec
import typer
from rich.console import Console
from rich.progress import BarColumn, MofNCompleteColumn, Progress, TextColumn, TimeElapsedColumn

from spectrum_watch.cli.gateway_sockets import create_socket_class, has_settings, read_gateway_trust
from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.configuration import MAX_RECEIVER_COUNT, Band, Cluster
from spectrum_watch.errors import InputError

console = Console(markup=False, highlight=False)
error_console = Console(stderr=True, markup=False, highlight=False)

ClusterArgument = Annotated[Path, typer.Argument(help="The cluster directory.", show_default=False)]
ClusterOption = Annotated[
    Path | None,
    typer.Option(
        "--cluster-directory",
        "-C",
        envvar="SPECTRUM_WATCH_CLUSTER",
        help="Take gateway URLs, token and CA certificate from this cluster directory.",
    ),
]
UrlOption = Annotated[
    list[str] | None,
    typer.Option(
        "--url", envvar="SPECTRUM_WATCH_URL", help="A gateway's URL. Repeat for failover."
    ),
]
TokenOption = Annotated[
    str | None, typer.Option(envvar="SPECTRUM_WATCH_TOKEN", help="Bearer token.")
]
AuthorityOption = Annotated[
    Path | None,
    typer.Option(
        envvar="SPECTRUM_WATCH_AUTHORITY",
        help="The cluster's CA certificate, for https and signatures.",
    ),
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]
ScenarioOption = Annotated[
    str,
    typer.Option(
        help="mixed, equal, hopping, limit-20, limit-30, path-loss, channel-noise, faulty, empty, "
        "surge, crowded, jammed, co-sited, bursts, dense, iq and others; an unknown name lists "
        "all."
    ),
]
LinksOption = Annotated[
    str,
    typer.Option(
        "--links",
        help="The receivers' links: loopback, or emulated lan, wired, field or congested.",
    ),
]
SeedOption = Annotated[int, typer.Option(min=0, help="Determines matrices, traffic and noise.")]
MatrixKindOption = Annotated[
    str, typer.Option(help="gaussian, bernoulli (±1), circulant, cosine or demodulator.")
]
ScaleOption = Annotated[float, typer.Option(help="A factor applied to every measurement.")]
ReceiverCountOption = Annotated[
    int, typer.Option("--receivers", min=1, max=MAX_RECEIVER_COUNT, help="The roster's size.")
]
ChannelCountOption = Annotated[
    int, typer.Option("--channels", min=16, max=32_768, help="N: channels in the band.")
]
ProjectionCountOption = Annotated[
    int, typer.Option("--projections", min=8, max=256, help="M: values in a measurement.")
]
SampleOption = Annotated[
    int, typer.Option("--sample", min=0, help="How many maps to compare with centralized SOMP.")
]


def create_subscriber(
    directory: Path | None,
    urls: list[str] | None,
    token: str | None,
    authority: Path | None,
    *,
    access: Literal["read", "admin"] = "read",
    retry_timeout_s: float = 2,
) -> Subscriber:
    """Return a client for `urls`. `directory` supplies whatever the other options leave out."""
    cluster_id, socket_class = None, ssl.SSLSocket
    if directory is not None:
        cluster = Cluster.load(directory)
        cluster_id = None if urls else cluster.configuration.cluster_id
        if has_settings(directory):  # The import is slow, and otherwise changes nothing.
            from spectrum_watch.cluster import access as known

            urls = urls or known.list_api_urls(known.apply_known_servers(cluster))
            token = token or known.select_token(cluster, access)
        read_trust = partial(read_gateway_trust, cluster, has_own_authority=not authority)
        socket_class = create_socket_class(read_trust)
        urls, token = urls or cluster.get_api_urls(), token or cluster.read_token(access)
        authority = authority or (cluster.authority_path if cluster.configuration.tls else None)
    if not urls:
        raise InputError("name a cluster with --cluster-directory, or a gateway with --url")
    return Subscriber(
        urls,
        token=token,
        authority_path=authority,
        retry_timeout_s=retry_timeout_s,
        cluster_id=cluster_id,
        socket_class=socket_class,
    )


def count_frames(duration_s: float, band: Band) -> int:
    if not 0 < duration_s < 1e9:
        raise InputError(f"--duration must be a positive number of seconds, got {duration_s}")
    return max(math.ceil(round(duration_s * 1000 / band.frame_period_ms, 6)), 1)


def parse_radios(text: str | None, receiver_count: int, name: str = "--radios") -> range:
    """Return the receiver ids of `--radios FIRST-LAST`, or all of them."""
    if text is None:
        return range(receiver_count)
    match = re.fullmatch(r"(\d{1,9})-(\d{1,9})", text)
    if not match or not int(match[1]) <= int(match[2]) < receiver_count:
        raise InputError(f"{name} must be FIRST-LAST within 0-{receiver_count - 1}, got {text!r}")
    return range(int(match[1]), int(match[2]) + 1)


def format_json(value: object) -> str:
    return msgspec.json.encode(value).decode()


def print_json(value: object) -> None:
    print(format_json(value), flush=True)


@contextmanager
def show_progress(description: str, total: int) -> Iterator[Callable[[int], None]]:
    """Yield a function that sets the completed count. It starts no thread, so forking is safe."""
    columns = TextColumn(description), BarColumn(), MofNCompleteColumn(), TimeElapsedColumn()
    with Progress(
        *columns,
        console=error_console,
        auto_refresh=False,
        redirect_stdout=False,
        redirect_stderr=False,
    ) as progress:
        task = progress.add_task(description, total=total)
        refreshed_at = 0.0

        def set_completed(completed: int) -> None:
            nonlocal refreshed_at
            progress.update(task, completed=completed)
            if (now := progress.get_time()) > refreshed_at + 0.2:
                refreshed_at = now
                progress.refresh()

        yield set_completed
