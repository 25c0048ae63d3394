"""The results and predictions from which first queries are planned. No I/O.

With many frames in flight, the newest result is too old to describe the band. That costs
iterations, which makes a backlog grow. So a backlog first solves one *key frame* of each group.
"""

from bisect import bisect_left, insort

from spectrum_watch.recovery.hints import RECENT_FRAME_COUNT

KEY_FRAME_PERIOD = RECENT_FRAME_COUNT
MAX_HINT_COUNT = 512
"""As many as frames can be in flight."""


class HintHistory:
    """The encoded hints of one sequence of frames: the live one, or the one in recovery."""

    def __init__(self) -> None:
        self._hints: dict[int, bytes] = {}
        self._frames: list[int] = []
        """The keys of `_hints`, ascending."""

    def add_hint(self, frame: int, hint: bytes) -> None:
        if frame not in self._hints:
            insort(self._frames, frame)
        self._hints[frame] = hint
        if len(self._hints) > MAX_HINT_COUNT:
            oldest = next(iter(self._hints))
            del self._hints[oldest], self._frames[bisect_left(self._frames, oldest)]

    def list_hints(self, frame: int) -> list[bytes]:
        """Return the hint nearest to `frame`, preceded by those of the frames just before it."""
        index = bisect_left(self._frames, frame)
        neighbours = self._frames[max(index - 1, 0) : index + 1]
        end = min(neighbours, key=lambda key: abs(key - frame), default=frame) + 1
        frames = range(end - RECENT_FRAME_COUNT, end)
        return [self._hints[key] for key in frames if key in self._hints]
