"""The job that streams an interval of the log in one of the export formats."""

from collections.abc import Iterator

from spectrum_watch.api import ExportFormat
from spectrum_watch.configuration import Configuration
from spectrum_watch.formats.evidence import generate_bundle
from spectrum_watch.formats.maps_csv import generate_csv
from spectrum_watch.formats.sigmf import generate_sigmf
from spectrum_watch.gateway.history.emissions import iterate_blocks
from spectrum_watch.gateway.maps import generate_json_lines
from spectrum_watch.gateway.worker import LogReader


def generate_export(
    reader: LogReader, configuration: Configuration, name: ExportFormat, frames: range
) -> Iterator[bytes]:
    """`configuration` may list more receivers than the reader's."""
    edges = frames.start, frames.stop
    match name:
        case "csv":
            yield from generate_csv(configuration.band, reader.iterate_segments(*edges), *edges)
        case "jsonl":
            yield from generate_json_lines(reader, *edges)
        case "sigmf":
            yield from generate_sigmf(configuration.band, iterate_blocks(reader, frames), frames)
        case "evidence":
            yield from generate_bundle(configuration, reader.iterate_segments(*edges), *edges)
