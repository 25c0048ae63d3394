"""The length that separates a frequency hopper's hops from other transmissions."""

from math import ceil

from spectrum_watch.configuration import Band

MAX_HOP_S = 0.5


def count_hop_frames(band: Band) -> int:
    """Return the length from which a transmission is not a hop."""
    return max(2, ceil(1000 * MAX_HOP_S / band.frame_period_ms))
