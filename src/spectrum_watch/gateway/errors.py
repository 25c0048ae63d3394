"""The gateway's retryable failures, and the coordinator's refusal of a change."""

from spectrum_watch.errors import InputError
from spectrum_watch.protocol.control import ChangeResult


class RefusedChangeError(InputError):
    def __init__(self, result: ChangeResult) -> None:
        super().__init__(f"the coordinator refused the change: {result.error}")
        self.result = result


class UnavailableError(Exception):
    """This gateway cannot answer now, but it or another may later. Sent as HTTP status 503."""


class JobCancelledError(Exception):
    """Nobody awaits the job any more. Unlike an `UnavailableError`, no job retries it."""


class TruncatedError(UnavailableError):
    """The frame is before the log's cut. Sent as HTTP status 410."""

    def __init__(self, frame: int, oldest_frame: int) -> None:
        super().__init__(frame, oldest_frame)
        self.frame, self.oldest_frame = frame, oldest_frame

    def __str__(self) -> str:
        return (
            f"frame {self.frame} was archived and removed by a retention order; this request can "
            f"start at frame {self.oldest_frame} or later"
        )


class UnchainedFrameError(TruncatedError):
    """The archive has a record of the frame, but nothing shows that it is this log's."""

    def __init__(self, frame: int, oldest_frame: int, cause: str) -> None:
        super().__init__(frame, oldest_frame)
        self.args, self._cause = (frame, oldest_frame, cause), cause

    def __str__(self) -> str:
        return f"frame {self.frame} was removed by a retention order, and {self._cause}"


class ArchiveReadError(UnavailableError):
    """The archive's `file` cannot supply `frame`. Another gateway's archive can be intact."""

    def __init__(self, frame: int, file: range, cause: str) -> None:
        super().__init__(frame, file, cause)
        self.frame, self.file, self._cause = frame, file, cause

    def __str__(self) -> str:
        return self._cause


class LaggingIndexError(UnavailableError):
    """The answer depends on saved frames that the index does not have yet."""


class CorruptIndexError(UnavailableError):
    """The derived index is damaged, or belongs to another log, and must be rebuilt."""


class IndexFailureError(UnavailableError):
    """An operation on the index failed. Only `verify_index` can tell whether it is damaged."""


class MalformedRecordError(UnavailableError):
    """The saved record of `frames` cannot be interpreted. The other records can."""

    def __init__(self, frames: range, cause: str) -> None:
        super().__init__(frames, cause)
        self.frames, self._cause = frames, cause

    def __str__(self) -> str:
        frames = f"frames {self.frames.start} to {self.frames.stop - 1}"
        return f"the saved record of {frames} is malformed: {self._cause}"
