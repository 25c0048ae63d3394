"""The open frames as of one record, divided into the messages that receivers get. No I/O."""

from dataclasses import dataclass

from msgspec.structs import replace

from spectrum_watch.protocol.frame_set import FrameSet
from spectrum_watch.protocol.fusion import MAX_OPEN_RANGE_COUNT, OpenFrames

MAX_REQUESTED_PAGE_COUNT = 128
"""In one period. That is more ranges than a radio's buffer of 60,000 frames can span."""


@dataclass(frozen=True, slots=True)
class Announcement:
    """The log must be saved up to `end_frame` first. `OpenFrames` describes the last two fields."""

    frames: FrameSet
    end_frame: int
    obsolete_end_frame: int = 0
    recovering: tuple[int, int] = (0, 0)

    def create_page(self, start_frame: int, end_frame: int) -> OpenFrames:
        """The page ends before `end_frame` if one message cannot hold all the ranges."""
        ranges = self.frames.list_ranges_within(start_frame, end_frame, MAX_OPEN_RANGE_COUNT + 1)
        if len(ranges) > MAX_OPEN_RANGE_COUNT:
            ranges = ranges[:-1]
            end_frame = ranges[-1][1]
        return OpenFrames(start_frame, end_frame, ranges, self.obsolete_end_frame, self.recovering)

    def list_requested_pages(self, requested: FrameSet) -> list[OpenFrames]:
        pages: list[OpenFrames] = []
        for frame, end_frame in requested.intersect_range(0, self.end_frame).list_ranges():
            while frame < end_frame and len(pages) < MAX_REQUESTED_PAGE_COUNT:
                pages.append(replace(self.create_page(frame, end_frame), is_requested=True))
                frame = pages[-1].end_frame
        return pages
