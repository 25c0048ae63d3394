"""What a receiver observes about its radio. The coordinator decides which are faults."""

from enum import StrEnum


class RadioCondition(StrEnum):
    """On the wire, `SPUR` is followed by a colon and its channel."""

    SIGNAL = "signal"
    """At least one channel is clearly above the noise, and nothing else applies."""
    NOISE_ONLY = "noise_only"
    SPUR = "spur"
    """One channel has a constant envelope."""
    DC_OFFSET = "dc_offset"
    """All projections have the same offset."""
    PROJECTION_OFFSETS = "projection_offsets"
    """The projections have different offsets, which no single channel explains."""
    REPEATED_BUFFER = "repeated_buffer"
    INVALID_VALUES = "invalid_values"
    CLOCK_AHEAD = "clock_ahead"
