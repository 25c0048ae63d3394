"""An incident's evidence bundle: its maps, levels, position, licences and a readable summary."""

import sqlite3
from bisect import bisect_left, bisect_right
from collections.abc import Iterator

import msgspec

from spectrum_watch import api
from spectrum_watch.configuration import Band
from spectrum_watch.formats.evidence import create_manifest
from spectrum_watch.gateway.evidence import Author, generate_signed_bundle
from spectrum_watch.gateway.history.archived import open_with_archive
from spectrum_watch.gateway.history.database import open_snapshot, read_position
from spectrum_watch.gateway.history.incidents import (
    describe_incidents,
    load_incident,
    select_levels,
)
from spectrum_watch.gateway.history.incidents.blocks import is_regrouping
from spectrum_watch.gateway.history.incidents.table import Incident
from spectrum_watch.gateway.history.levels import OriginSearch
from spectrum_watch.gateway.history.licences import load_licensing
from spectrum_watch.gateway.history.sites import read_site_history
from spectrum_watch.gateway.worker import LogReader

DESCRIBED_ITEM_COUNT = 5
DISCLOSED_FIELDS = (
    *api.Extent.__struct_fields__,
    *("peak_score", "alert_count", "active_frame_count", "ongoing", "recovered"),
    *("hop_channel_count", "end_uncertain", "origin", "single_receiver", "outside_licence_area"),
)
"""What was measured. The officers' actions, and the state that they have set, stay internal."""


def generate_incident_evidence(
    reader: LogReader, author: Author, incident_id: str, end_frame: int
) -> Iterator[bytes]:
    """`incident_id` is one that the index had issued by `end_frame`."""
    band = reader.configuration.band
    with open_snapshot(reader, end_frame) as database:
        row = load_incident(database, incident_id)
        (incident,) = describe_incidents(database, band, [row])
        is_provisional = _is_provisional(database, row)
    frames, channels = range(incident.start_frame, incident.end_frame), sorted(row.totals.channels)
    with open_with_archive(reader, frames, has_levels=True) as database:
        search = OriginSearch(reader, database, uses_archive=True)
        selection = select_levels(band, row)
        incident.origin = origin = search.find_origin(selection)
        reports = [range(frame, frame + 1) for frame in search.list_report_frames(selection)]
        licences = _list_licences(database, band, incident, channels)
        sites = read_site_history(database).list_sites(frames[-1])
    manifest = create_manifest(reader.configuration, sites, frames)
    fields = {name: getattr(incident, name) for name in DISCLOSED_FIELDS}
    manifest.incident = msgspec.to_builtins(fields | {"channels": channels})
    manifest.licences = msgspec.to_builtins(licences)
    is_contiguous = len(channels) == len(row.totals.get_channel_range())
    manifest.description = [
        f"Incident {incident.id}: {'' if is_contiguous else f'{len(channels):,} channels within '}"
        f"{incident.low_hz / 1e6:.3f} to {incident.high_hz / 1e6:.3f} MHz, "
        f"from {incident.start_time} to {incident.end_time}.",
        _describe_detection(incident),
        *_list_caveats(incident, is_provisional),
        *_describe_origin(origin),
        _describe_licences(licences),
    ]
    if incident.outside_licence_area:
        manifest.description.append(
            f"{'Some of its emissions were' if row.is_hopping else 'It was'} located outside the "
            "area of every licence that was then in force on the channel."
        )
    yield from generate_signed_bundle(reader, author, manifest, reports)


def _is_provisional(database: sqlite3.Connection, incident: Incident) -> bool:
    """Return whether a frame that could extend it awaits recovery, or is being grouped again."""
    position, totals = read_position(database), incident.totals
    assert position is not None
    hold_frames = incident.hold_end_frame - totals.idle_frame
    frames = range(totals.start_frame - hold_frames, incident.hold_end_frame)
    return is_regrouping(database, frames) or any(
        start < frames.stop and stop > frames.start for start, stop in position.unrecovered
    )


def _list_licences(
    database: sqlite3.Connection, band: Band, incident: api.Incident, channels: list[int]
) -> list[api.Licence]:
    """Return the licences for any of the ascending `channels` at any time during the incident."""
    edges_hz = api.compute_edges_hz(band)
    lows_hz, highs_hz = ([edges_hz[channel + side] for channel in channels] for side in (0, 1))
    licences: list[api.Licence] = []
    end_frame = incident.end_frame
    while end_frame > incident.start_frame and (
        table := load_licensing(database, band, end_frame - 1)
    ):
        start, end = map(band.get_start_time, (max(table.frame, incident.start_frame), end_frame))
        licences[:0] = (
            item
            for item in table.licences
            if bisect_right(highs_hz, item.low_hz) < bisect_left(lows_hz, item.high_hz)
            and (item.valid_from is None or item.valid_from.timestamp() < end)
            and (item.valid_until is None or item.valid_until.timestamp() > start)
        )
        end_frame = table.frame
    return list(dict.fromkeys(licences))


def _describe_detection(incident: api.Incident) -> str:
    frame_count = incident.end_frame - incident.start_frame
    text = f"It was detected in {incident.active_frame_count:,} of {frame_count:,} frames"
    if count := incident.hop_channel_count:
        text = f"It groups {incident.alert_count:,} brief emissions on {count:,} channels"
    return text + (", partly in maps recovered after an outage." if incident.recovered else ".")


def _list_caveats(incident: api.Incident, is_provisional: bool) -> Iterator[str]:
    if incident.ongoing:
        yield "It was ongoing at the export, so it may have continued."
    if is_provisional:
        yield "Its frames were still being recovered or grouped, so a later export can differ."
    if incident.end_uncertain:
        yield "Its end is uncertain: the maps do not show it idle then, so it may have continued."
    if incident.single_receiver:
        yield "Each detection rests on one receiver, so it can be a spur of that receiver's radio."


def _describe_origin(origin: api.Origin) -> Iterator[str]:
    if origin.receivers:
        levels = "; ".join(
            f"{item.id} in {item.region}, {item.level_db:.1f} dB"
            + ("" if item.calibrated else " (uncalibrated)")
            for item in origin.receivers[:DESCRIBED_ITEM_COUNT]
        )
        yield f"Strongest receivers: {levels}."
    if position := origin.position:
        yield (
            f"Estimated position: latitude {position.latitude:.4f}, longitude "
            f"{position.longitude:.4f}; 90% ellipse with semi-axes of "
            f"{position.semi_major_km:.1f} and {position.semi_minor_km:.1f} km. "
            "It assumes one emitter: two that are close look like one between them."
        )
    else:
        yield f"The position is unknown: {str(origin.unknown_reason).replace('_', ' ')}."


def _describe_licences(licences: list[api.Licence]) -> str:
    if not licences:
        return "No loaded licence was in force on these frequencies."
    names = ", ".join(f"{item.id} ({item.holder})" for item in licences[:DESCRIBED_ITEM_COUNT])
    return (
        "Licences in force on these frequencies, anywhere and at some time during it: "
        f"{len(licences):,}, such as {names}."
    )
