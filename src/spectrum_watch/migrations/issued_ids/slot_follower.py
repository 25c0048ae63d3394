"""Follows a slotted transmission outside its licence's area from one level report to the next.

Its run ends with every slot, and reports are up to 5 s apart, with none at its end.
"""

import sqlite3

import msgspec

from spectrum_watch.gateway.history.detector import Listings
from spectrum_watch.gateway.history.licences import load_licensing
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.migrations.issued_ids.detector import Violation
from spectrum_watch.migrations.issued_ids.level_indexer import (
    get_area_end_frame,
    set_area_end_frame,
)
from spectrum_watch.protocol.levels import MAX_GAP_FRAME_COUNT, count_slot_frames
from spectrum_watch.protocol.records import MapRecord


class SlotTrack(msgspec.Struct, array_like=True, gc=False):
    slot_start_frame: int
    end_frame: int
    """One past the latest listing."""
    licence_version: tuple[int, int]
    """The table's frame and period. After a change, only a new report shows a violation."""


class SlotFollower:
    """Updates `tracks`, by channel, with each live record."""

    def __init__(
        self, reader: LogReader, database: sqlite3.Connection, tracks: dict[int, SlotTrack]
    ) -> None:
        self._reader, self._database, self.tracks = reader, database, tracks
        self._slot_frames = count_slot_frames(reader.configuration.band)

    def start_tracks(self, channels: set[int], log_frame: int) -> list[Violation]:
        """Follow the reported `channels`. Return their listings since the reports' ends."""
        end_frames = {
            channel: end_frame
            for channel in sorted(channels.difference(self.tracks))
            if (end_frame := get_area_end_frame(self._database, channel))
        }
        if not end_frames:
            return []
        from_frame = min(end_frames.values()) - self._slot_frames - 1
        from_frame = max(from_frame, self._reader.configuration.first_frame)
        records = list(self._reader.iterate_records(from_frame, log_frame))
        found = (self._catch_up(*item, records, log_frame) for item in end_frames.items())
        return list(filter(None, found))

    def add_record(self, record: MapRecord) -> set[int]:
        """Return the channels on which `record` lists a slot."""
        for channel, track in list(self.tracks.items()):
            if not self._advance_track(channel, track, record):
                del self.tracks[channel]
        return self.tracks.keys() & record.channels

    def _catch_up(
        self, channel: int, end_frame: int, records: list[MapRecord], log_frame: int
    ) -> Violation | None:
        scores = {
            item.frame: item.score_tenths[item.channels.index(channel)]
            for item in records
            if channel in item.channels
        }
        track = SlotTrack(end_frame, end_frame, self._get_licence_version(end_frame - 1))
        while track.slot_start_frame - 1 in scores:
            track.slot_start_frame -= 1
        later = (item for item in records if item.frame >= end_frame)
        if all(self._advance_track(channel, track, item) for item in later):
            self.tracks[channel] = track
        if not (frames := [frame for frame in scores if end_frame <= frame < track.end_frame]):
            return None
        listings = Listings(frames[0], track.end_frame, len(frames))
        score = max(scores[frame] for frame in frames)
        return Violation(log_frame, channel, channel, frames[0], score, [channel], listings)

    def _advance_track(self, channel: int, track: SlotTrack, record: MapRecord) -> bool:
        """Return False if the transmission has ended before `record`."""
        frame = record.frame
        if frame > track.end_frame + MAX_GAP_FRAME_COUNT:
            return False
        if channel not in record.channels:
            return track.end_frame - track.slot_start_frame <= self._slot_frames
        if frame > track.end_frame:
            track.slot_start_frame = frame
        is_slot = frame - track.slot_start_frame < self._slot_frames
        if not is_slot or self._get_licence_version(frame) != track.licence_version:
            return False
        if not set_area_end_frame(self._database, channel, record.end_frame):
            return False
        track.end_frame = record.end_frame
        return True

    def _get_licence_version(self, frame: int) -> tuple[int, int]:
        licensing = load_licensing(self._database, self._reader.configuration.band, frame)
        return (licensing.frame, licensing.get_period(frame)) if licensing else (0, 0)
