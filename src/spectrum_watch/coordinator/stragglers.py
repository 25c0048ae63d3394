"""The receivers that no iteration waits for. Their answers still count if they arrive in time."""

from collections import deque

PROBATION_S = 0.3
"""A receiver that reconnects is busy with its radio's resends. Waiting for it again after its first
timely answer would cost another straggler timeout. See journal/overload.md."""


class Stragglers:
    def __init__(self) -> None:
        self.lagging = 0
        self._probations: deque[tuple[float, int]] = deque()
        """(end time, receivers), oldest first."""
        self._deadlines: list[tuple[float, int]] = []

    def set_deadline(self, receivers: int, deadline: float) -> None:
        """Keep the timeout of `receivers` running although an iteration went on without them."""
        self._deadlines.append((deadline, receivers))

    def cancel_deadlines(self, receivers: int) -> None:
        self._deadlines = [
            (deadline, rest)
            for deadline, silent in self._deadlines
            if (rest := silent & ~receivers)
        ]

    def take_overdue_receivers(self, now: float) -> int:
        overdue = 0
        for deadline, silent in self._deadlines:
            if deadline <= now:
                overdue |= silent
        self.cancel_deadlines(overdue)
        return overdue & ~self.lagging

    def start_probation(self, receivers: int, now: float) -> None:
        self._end_probations(now)
        self._probations.append((now + PROBATION_S, receivers))

    def note_timely_answers(self, receivers: int, now: float) -> None:
        """Wait for `receivers` again, except those on probation."""
        if receivers := receivers & self.lagging:
            self._end_probations(now)
            for _, on_probation in self._probations:
                receivers &= ~on_probation
            self.lagging &= ~receivers

    def _end_probations(self, now: float) -> None:
        while self._probations and self._probations[0][0] <= now:
            self._probations.popleft()
