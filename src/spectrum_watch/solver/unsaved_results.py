"""The results that a solver keeps for the next leader. No I/O.

A map depends on its contributors' measurements, and not on the epoch. So the frames that were in
flight when a leader failed need not be solved again. See journal/decisions/scheduling/cutoff.md.
"""

from collections.abc import Collection

from msgspec.structs import replace

from spectrum_watch.protocol.bitmaps import decode_bitmap
from spectrum_watch.protocol.solving import Solve, Solved
from spectrum_watch.protocol.traces import Stage, Timeline

MAX_RESULT_COUNT = 32


class UnsavedResults:
    def __init__(self) -> None:
        self._current: dict[int, tuple[Solve, Solved]] = {}
        self._inherited: dict[int, tuple[Solve, Solved]] = {}
        """Those of earlier terms. Both are by frame."""

    @property
    def frames(self) -> Collection[int]:
        return self._current.keys() | self._inherited.keys()

    def add_result(self, order: Solve, result: Solved) -> None:
        """A backlog's results are not kept, since they have no latency to protect."""
        if order.end_delay_s is not None and len(self._current) < MAX_RESULT_COUNT:
            self._current[order.frame] = order, result

    def end_term(self) -> None:
        if self._current:
            self._current, self._inherited = {}, self._current

    def remove_saved_results(self, saved_end_frame: int) -> None:
        for results in self._current, self._inherited:
            for frame in [frame for frame in results if frame < saved_end_frame]:
                del results[frame]

    def take_result(self, order: Solve, connected: int, now: float) -> Solved | None:
        """Return an earlier term's result that serves `order`. Each is returned only once.

        The leader must know its contributors' matrices, so they must all be `connected`.
        """
        if order.frame not in self._inherited:
            return None
        earlier, result = self._inherited.pop(order.frame)
        if (
            order.end_delay_s is None
            or (order.enabled, order.quorum) != (earlier.enabled, earlier.quorum)
            or decode_bitmap(result.replies.contributors) & ~connected
        ):
            return None
        timeline = Timeline()
        timeline.enter_stage(Stage.VERIFICATION, now, result.iteration_count)
        return replace(result, attempt=order.attempt, spans=timeline.spans)
