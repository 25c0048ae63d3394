"""The CSV export: one row per frame. No cell holds a user's text or needs quoting."""

from collections.abc import Iterable, Iterator
from functools import cache, lru_cache

from spectrum_watch.api import REASON_NAMES, STATUS_NAMES, count_ids, get_method_name
from spectrum_watch.api.supporters import list_single_receiver_channels
from spectrum_watch.configuration import Band
from spectrum_watch.formats.log_range import join_chunks
from spectrum_watch.protocol.bitmaps import Ranges
from spectrum_watch.protocol.records import Exclusion, MapRecord, Status

HEADER = (
    b"frame,time,status,active_channel_count,channels,centre_frequencies_mhz,scores,"
    b"contributor_count,roster_size,contributors,excluded,hash,log_frame,"
    b"single_receiver_channels,detection_limit_db,unproven_contributors,method\r\n"
)


Row = tuple[MapRecord, bytes, int | None]
"""A record, the hash of the log record that holds it, and that one's frame if it is another."""


def generate_rows(band: Band, rows: Iterable[Row]) -> Iterator[bytes]:
    return join_chunks(_format_rows(band, rows))


def _format_rows(band: Band, rows: Iterable[Row]) -> Iterator[bytes]:
    channel_texts, frequency_texts = _format_channels(band)
    for record, record_hash, log_frame in rows:
        channels = record.channels
        # An empty count, unlike 0, keeps an unobserved frame out of a spreadsheet's averages.
        count = "" if record.status is Status.INSUFFICIENT else len(channels)
        cells = (
            f"{STATUS_NAMES[record.status]},{count},"
            f"{' '.join([channel_texts[channel] for channel in channels])},"
            f"{' '.join([frequency_texts[channel] for channel in channels])},"
            f"{' '.join(map(_format_score, record.score_tenths))},"
            f"{_format_roster(record.contributors, record.excluded)},{record_hash.hex()},"
            f"{log_frame or ''},{' '.join(map(str, list_single_receiver_channels(record)))},"
            f"{'' if record.detection_limit_db is None else record.detection_limit_db},"
            f"{_format_ranges(record.unproven_contributors)},{get_method_name(record) or ''}"
        )
        for frame in range(record.frame, record.end_frame):
            yield f"{frame},{band.format_time(frame)},{cells}\r\n".encode()


@cache
def _format_channels(band: Band) -> tuple[list[str], list[str]]:
    """Return each channel's number, and its centre in MHz."""
    channels = range(band.channel_count)
    centres_hz = (band.start_hz + (channel + 0.5) * band.channel_width_hz for channel in channels)
    return list(map(str, channels)), [f"{centre_hz / 1e6:.6f}" for centre_hz in centres_hz]


@lru_cache(maxsize=2**16)
def _format_score(tenths: int) -> str:
    return str(tenths / 10)


@lru_cache(maxsize=256)
def _format_roster(contributors: Ranges, excluded: tuple[tuple[Exclusion, Ranges], ...]) -> str:
    contributor_count = count_ids(contributors)
    roster_size = contributor_count + sum(count_ids(ranges) for _, ranges in excluded)
    reasons = " ".join(
        _format_ranges(ranges, f"{REASON_NAMES[reason]}:") for reason, ranges in excluded
    )
    return f"{contributor_count},{roster_size},{_format_ranges(contributors)},{reasons}"


def _format_ranges(ranges: Ranges, prefix: str = "") -> str:
    # Spreadsheets would read "1-12" as a date.
    return " ".join(
        f"{prefix}{first}..{last}" if last > first else f"{prefix}{first}" for first, last in ranges
    )
