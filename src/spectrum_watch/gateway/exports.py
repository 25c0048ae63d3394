"""The job that streams an interval of the log in one of the export formats."""

from collections.abc import Iterator

from spectrum_watch.api import ExportFormat
from spectrum_watch.formats.evidence import generate_bundle
from spectrum_watch.formats.maps_csv import generate_csv
from spectrum_watch.formats.sigmf import generate_sigmf
from spectrum_watch.gateway.maps import generate_json_lines
from spectrum_watch.gateway.worker import LogReader


def generate_export(reader: LogReader, name: ExportFormat, frames: range) -> Iterator[bytes]:
    configuration, edges = reader.configuration, (frames.start, frames.stop)
    segments = reader.iterate_segments(*edges)
    match name:
        case "csv":
            yield from generate_csv(configuration.band, segments, *edges)
        case "jsonl":
            yield from generate_json_lines(reader, *edges)
        case "sigmf":
            yield from generate_sigmf(configuration.band, segments, *edges)
        case "evidence":
            yield from generate_bundle(configuration, segments, *edges)
