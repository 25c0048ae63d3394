"""The `export` command."""

import hashlib
import os
import sys
from collections.abc import Iterator
from contextlib import closing, suppress
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Annotated
from urllib.parse import quote

import httpx
import typer

from spectrum_watch.api import ClusterStatus, ExportFormat
from spectrum_watch.api.common import AWAITS_RECOVERY_HEADER
from spectrum_watch.cli import parsing, queries
from spectrum_watch.cli.options import JsonOption, error_console, print_json
from spectrum_watch.cli.queries import QUERY_TIMEOUT_S, ToOption, inject_subscriber
from spectrum_watch.client.subscriber import GatewayUnavailableError, Subscriber
from spectrum_watch.durability import sync_path
from spectrum_watch.errors import InputError

_SUFFIX_FORMATS: dict[str, ExportFormat] = {
    ".csv": "csv",
    ".evidence.jsonl": "evidence",
    ".jsonl": "jsonl",
    ".sigmf-meta": "sigmf",
}


class _ChangedExportError(ConnectionError):
    """The next gateway's export does not start with the bytes of the interrupted one."""


@inject_subscriber()
def export_maps(
    subscriber: Subscriber,
    path: Annotated[
        Path,
        typer.Argument(
            help="NAME.csv, NAME.jsonl, NAME.sigmf-meta, NAME.evidence.jsonl, or - for stdout.",
            show_default=False,
        ),
    ],
    start: Annotated[
        str | None, typer.Option("--from", metavar="TIME", help=queries.TIME_HELP)
    ] = None,
    end: ToOption = "now",
    incident: Annotated[
        str | None,
        typer.Option(metavar="ID", help="An incident's evidence bundle, instead of an interval."),
    ] = None,
    export_format: Annotated[
        ExportFormat | None, typer.Option("--format", help="Default: from the file name.")
    ] = None,
    overwrite: Annotated[bool, typer.Option("--overwrite", help="Replace the file.")] = False,
    recovered: Annotated[
        bool, typer.Option(help="Replace insufficient frames with their recovered maps.")
    ] = True,
    as_json: JsonOption = False,
) -> None:
    """Save an interval's maps as CSV, JSON Lines, SigMF annotations or an evidence bundle."""
    if incident is not None:
        if start is not None or end != "now" or export_format not in (None, "evidence"):
            raise InputError("--incident cannot be combined with --from, --to or another --format")
        export_format = "evidence"
        route, interval = f"/v1/incidents/{quote(incident, safe='')}/evidence", {}
    elif start is None:
        raise InputError("give --from, or --incident")
    else:
        export_format = export_format or _infer_format(path)
        interval = parsing.parse_interval(start, end) | {"recovered": recovered}
        route = f"/v1/exports/{export_format}"
    download = partial(_download, subscriber, route, interval)
    if str(path) == "-":
        sys.stdout.buffer.writelines(download())
        return
    try:
        size = save_file(path, download(), overwrite)
    except _ChangedExportError:
        size = save_file(path, download(), overwrite)
    if as_json:
        print_json({"path": str(path), "format": export_format, "size_bytes": size})
    else:
        print(f"Wrote {size:,} bytes of {export_format} to {path}.")


def _infer_format(path: Path) -> ExportFormat:
    for suffix, export_format in _SUFFIX_FORMATS.items():
        if path.name.lower().endswith(suffix):
            return export_format
    raise InputError(f"give --format, or a file name that ends in {', '.join(_SUFFIX_FORMATS)}")


def _download(subscriber: Subscriber, path: str, interval: dict[str, object]) -> Iterator[bytes]:
    """Yield the response's bytes. After an interruption, continue them from the next gateway."""
    size, digest, causes = 0, hashlib.sha256(), list[str]()
    for _ in chain([None], subscriber.rotate_gateways()):
        response = subscriber.open_response("GET", path, interval, timeout_s=QUERY_TIMEOUT_S)
        if AWAITS_RECOVERY_HEADER in response.headers and not size:
            print("Some frames await recovery, so a later export can differ.", file=sys.stderr)
        with closing(response):
            try:
                for chunk in _skip_prefix(response.iter_bytes(), size, digest.digest()):
                    size += len(chunk)
                    digest.update(chunk)
                    yield chunk
                return
            except httpx.TransportError as error:
                causes.append(f"{response.url.netloc.decode()}: {error}")
        with suppress(InputError, GatewayUnavailableError):  # An aborted response has no cause.
            causes += subscriber.get_object("/v1/status", ClusterStatus).problems
    raise ConnectionError(f"the export was interrupted: {'; '.join(dict.fromkeys(causes))}")


def _skip_prefix(chunks: Iterator[bytes], size: int, expected_digest: bytes) -> Iterator[bytes]:
    digest, remainder = hashlib.sha256(), b""
    while size and (chunk := next(chunks, b"")):
        digest.update(chunk[:size])
        remainder, size = chunk[size:], max(size - len(chunk), 0)
    if digest.digest() != expected_digest:
        raise _ChangedExportError(
            "the export was interrupted, and another gateway's starts differently; repeat it"
        )
    return chain([remainder], chunks)


def save_file(path: Path, chunks: Iterator[bytes], overwrite: bool) -> int:
    """Return the size. `path` appears, or is replaced, only once all of it is on disk."""

    def check_destination() -> None:
        if not path.parent.is_dir():
            raise InputError(f"the directory {path.parent} does not exist")
        if path.exists() and not path.is_file():
            raise InputError(f"{path} is not a regular file")
        if path.exists() and not overwrite:
            raise InputError(f"{path} exists; choose another name, or give --overwrite")

    check_destination()
    partial_path = path.with_name(f".{path.name}.{os.getpid()}.partial")
    try:
        with partial_path.open("wb") as file, error_console.status("Exporting") as status:
            for chunk in chunks:
                file.write(chunk)
                status.update(f"Exporting: {file.tell() / 1e6:,.0f} MB")
            file.flush()
            os.fsync(file.fileno())
        check_destination()
        partial_path.replace(path)
        sync_path(path.parent)
    finally:
        partial_path.unlink(missing_ok=True)
    return path.stat().st_size
