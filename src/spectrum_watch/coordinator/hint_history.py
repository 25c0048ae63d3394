"""The results and predictions from which first queries are planned. No I/O.

With many frames in flight, the newest result is too old to describe the band. That costs
iterations, which makes a backlog grow. So a backlog first solves one *key frame* of each group.
"""

from bisect import bisect_left, insort

from spectrum_watch.aggregation.deadline import Deadlines
from spectrum_watch.coordinator.job import Job
from spectrum_watch.recovery.hints import RECENT_FRAME_COUNT
from spectrum_watch.recovery.occupancy import Occupancy

KEY_FRAME_PERIOD = RECENT_FRAME_COUNT
MAX_HINT_COUNT = 512
"""As many as frames can be in flight."""


class HintHistory:
    """The hints of one sequence of frames: the live one, or the one in recovery."""

    def __init__(self) -> None:
        self._hints: dict[int, Occupancy] = {}
        self._frames: list[int] = []
        """The keys of `_hints`, ascending."""

    def add_hint(self, frame: int, occupancy: Occupancy) -> None:
        if frame not in self._hints:
            insort(self._frames, frame)
        self._hints[frame] = occupancy
        if len(self._hints) > MAX_HINT_COUNT:
            oldest = next(iter(self._hints))
            del self._hints[oldest], self._frames[bisect_left(self._frames, oldest)]

    def list_hints(self, frame: int) -> list[Occupancy]:
        """Return the hint nearest to `frame`, preceded by those of the frames just before it."""
        index = bisect_left(self._frames, frame)
        neighbours = self._frames[max(index - 1, 0) : index + 1]
        end = min(neighbours, key=lambda key: abs(key - frame), default=frame) + 1
        frames = range(end - RECENT_FRAME_COUNT, end)
        return [self._hints[key] for key in frames if key in self._hints]


def flag_deferred_jobs(jobs: list[Job], deadlines: Deadlines, now: float) -> None:
    """Set `is_deferred` on the unfinished `jobs` of a backlog that await their key frame."""
    start_frame = end_frame = 0
    for job in jobs:
        if job.frame % KEY_FRAME_PERIOD == 0 and _expects_result(job, deadlines, now):
            start_frame, end_frame = job.frame, job.frame + KEY_FRAME_PERIOD
        is_due = job.is_bulk and not (job.exchanges or job.is_range)
        job.is_deferred = is_due and start_frame < job.frame < end_frame


def _expects_result(job: Job, deadlines: Deadlines, now: float) -> bool:
    """Return whether only queues delay `job`, not missing receivers or a long search."""
    if job.result or job.is_range or job.is_pinned:
        return False
    if job.needs_task:
        return True
    exchange = job.exchanges[-1]
    if exchange.quorum_at is not None and not job.overdue:
        return True
    return job.expects_quorum and now < deadlines.get_backlog_time(*exchange.times)
