"""Emission detection: the one rule that turns a sequence of maps into emissions.

An emission starts when adjacent channels outside every open emission are listed in the same
frame, so its bandwidth is fixed from its first frame, and a burst beside a carrier stays separate.
It ends at the first `ok` frame that lists none of its channels. An `insufficient` or `saturated`
frame cannot show that a channel is idle, so it never ends an emission: it is counted as a gap.
"""

from collections.abc import Iterable

import msgspec

from spectrum_watch.protocol.records import MapRecord, Status


class Emission(msgspec.Struct, gc=False):
    """Frames `[start_frame, end_frame)` of channels `first_channel` to `last_channel`."""

    start_frame: int
    end_frame: int
    """One past the last frame that listed any of the channels."""
    first_channel: int
    last_channel: int
    start_uncertain: bool
    """The frame before `start_frame` was not seen as `ok`, so it may have started earlier."""
    peak_score_tenths: int = 0
    gap_frame_count: int = 0
    """Frames inside the emission in which its channels were not observable."""
    end_uncertain: bool = False
    """`end_frame` was not seen as `ok`, so it may have ended later."""


class EmissionTracker:
    """Follows consecutive records. It holds at most one open emission per channel.

    To resume, pass an earlier tracker's `get_open_emissions()` and `previous_frame_ok`.
    """

    def __init__(self, open_emissions: Iterable[Emission] = (), previous_frame_ok: bool = False):
        self.previous_frame_ok = previous_frame_ok
        self.open_emissions = {emission.first_channel: emission for emission in open_emissions}
        self._by_channel = {
            channel: emission
            for emission in self.open_emissions.values()
            for channel in range(emission.first_channel, emission.last_channel + 1)
        }

    def add_record(self, record: MapRecord) -> tuple[list[Emission], list[Emission]]:
        """Return the emissions that `record` starts and those that it ends.

        A started emission is updated in place until it is returned as ended.
        """
        frame, by_channel, open_emissions = record.frame, self._by_channel, self.open_emissions
        end_frame, start_uncertain = frame + 1, not self.previous_frame_ok
        started: list[Emission] = []
        adjacent_channel = -1  # The one that would widen `started[-1]`.
        for channel, score in zip(record.channels, record.score_tenths, strict=True):
            if channel in by_channel:
                emission = by_channel[channel]
                if emission.end_frame < frame:
                    emission.gap_frame_count += frame - emission.end_frame
                emission.end_frame = end_frame
            elif channel == adjacent_channel:
                emission = by_channel[channel] = started[-1]
                emission.last_channel, adjacent_channel = channel, channel + 1
            else:
                emission = Emission(frame, end_frame, channel, channel, start_uncertain)
                by_channel[channel] = open_emissions[channel] = emission
                started.append(emission)
                adjacent_channel = channel + 1
            if score > emission.peak_score_tenths:
                emission.peak_score_tenths = score

        self.previous_frame_ok = record.status is Status.OK
        if not self.previous_frame_ok:
            return started, []
        ended = [emission for emission in open_emissions.values() if emission.end_frame <= frame]
        for emission in ended:
            emission.end_uncertain = emission.end_frame < frame
            channel = emission.first_channel
            del open_emissions[channel], by_channel[channel]
            while channel < emission.last_channel:  # A `range` would cost more than the rest.
                channel += 1
                del by_channel[channel]
        return started, ended

    def get_open_emissions(self) -> list[Emission]:
        """Return copies of the emissions that have not ended, in order of start."""
        return [
            msgspec.structs.replace(emission, end_uncertain=True)
            for emission in self.open_emissions.values()
        ]
