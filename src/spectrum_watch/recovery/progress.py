"""The part of SOMP's path that a frame's iterations have verified so far."""

from typing import NamedTuple


class Progress(NamedTuple):
    """SOMP over exactly `contributors` reaches the state `channels`."""

    contributors: int
    channels: tuple[int, ...] = ()
    base_channels: tuple[int, ...] | None = None
    """The first measured state on the path, if there is one."""
    stalled_count: int = 0
    """The iterations that started and ended in this state."""
    rivals: tuple[int, ...] | None = None
    """If known, the only channels that SOMP may select next, the likeliest first."""
