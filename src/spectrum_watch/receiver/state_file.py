"""The stored state of a receiver, other than matrices and measurements. No I/O.

`state-0` and `state-1` are written alternately, so a torn write leaves the previous state. Each
starts with one line: a CRC-32 in eight hexadecimal digits, then the JSON object that it covers.
A data directory of an earlier release has neither file.
"""

import math
import zlib

import msgspec
from msgspec.structs import replace

from spectrum_watch.protocol.frame_set import FrameSet
from spectrum_watch.protocol.records import FrameRanges
from spectrum_watch.receiver.arrivals import RESOLUTION_S, Run
from spectrum_watch.receiver.clock import OffsetLimit
from spectrum_watch.receiver.data_files import FORMAT_VERSION, Files, Write, check_identity

STATE_FILES = ("state-0", "state-1")


class _Identity(msgspec.Struct):
    format_version: int
    owner: str


class _State(_Identity):
    sequence: int = 0
    boot_id: str = ""
    """Identifies the origin of the monotonic times in `runs` and `limit`."""
    runs: tuple[Run, ...] = ()
    limit: OffsetLimit | None = None
    saved_end_frame: int = 0
    wall_offset: OffsetLimit | None = None
    """The wall clock's, which shows a later process of this boot whether it was suspended."""
    disputed_span: tuple[int, int] = (0, 0)
    """A range that holds `Arrivals.disputed`."""
    calibrations: dict[str, float] = {}
    """The `calibration_db` of each log's measurements, by its name."""
    skipped_ranges: FrameRanges = ()
    """The frames that were reported as skipped. See `absent_frames.py`."""
    lost_ranges: FrameRanges = ()
    """The frames whose measurements the disk has damaged."""


def _compute_checksum(body: bytes) -> bytes:
    return b"%08x" % zlib.crc32(body)


def read_state_body(files: Files, name: str) -> bytes | None:
    """Return the JSON object of one of `STATE_FILES`, if its checksum is right."""
    line = files.get(name, b"")[:].partition(b"\n")[0]
    return line[8:] if line[:8] == _compute_checksum(line[8:]) and line[8:] else None


def create_state_write(sequence: int, body: bytes) -> Write:
    return Write(STATE_FILES[(sequence - 1) % 2], 0, _compute_checksum(body) + body + b"\n")


class StateFile:
    def __init__(self, files: Files, owner: str, boot_id: str) -> None:
        self._boot_id = boot_id
        states = [_State(FORMAT_VERSION, owner)]
        self._unreadable: list[str] = []
        for name in STATE_FILES:
            try:
                body = read_state_body(files, name)
            except OSError:
                if self._unreadable:  # The whole disk may be failing, so a later start must retry.
                    raise
                self._unreadable.append(name)
                continue
            if body:
                identity = msgspec.json.decode(body, type=_Identity)
                check_identity(identity.format_version, identity.owner, owner)
                states.append(msgspec.json.decode(body, type=_State))
        self._stored = self._writing = max(states, key=lambda state: state.sequence)

    @property
    def exists(self) -> bool:
        return self._stored.sequence > 0

    @property
    def saved_end_frame(self) -> int:
        return self._stored.saved_end_frame

    @property
    def limit(self) -> OffsetLimit | None:
        return self._stored.limit if self._stored.boot_id == self._boot_id else None

    @property
    def wall_offset(self) -> OffsetLimit | None:
        return self._stored.wall_offset if self._stored.boot_id == self._boot_id else None

    @property
    def calibrations(self) -> dict[str, float]:
        return self._stored.calibrations

    @property
    def skipped_ranges(self) -> FrameRanges:
        return self._stored.skipped_ranges

    @property
    def lost_ranges(self) -> FrameRanges:
        return self._stored.lost_ranges

    def read_disputed_frames(self) -> FrameSet:
        frames = FrameSet()
        frames.add_range(*self._stored.disputed_span)
        return frames

    def read_runs(self) -> list[Run]:
        """The monotonic clock restarts at a boot, so the offsets of another boot are unknown."""
        if self._stored.boot_id == self._boot_id:
            return list(self._stored.runs)
        return [run._replace(offset_s=None, measured_at=0.0) for run in self._stored.runs]

    def prepare_writes(
        self,
        runs: list[Run],
        disputed: FrameSet,
        limit: OffsetLimit,
        saved_end_frame: int,
        awaited_frame: int,
        wall_offset: OffsetLimit | None,
        calibrations: dict[str, float],
        skipped_ranges: FrameRanges,
        lost_ranges: FrameRanges,
    ) -> list[Write]:
        """A new `saved_end_frame` causes a write only if it passes `awaited_frame`.

        A new `wall_offset` causes none.
        """
        state = replace(
            self._stored,
            format_version=FORMAT_VERSION,
            boot_id=self._boot_id,
            runs=tuple(runs),
            disputed_span=(disputed.start_frame, disputed.end_frame),
            calibrations=dict(calibrations),
            skipped_ranges=skipped_ranges,
            lost_ranges=lost_ranges,
            limit=self._choose_limit(limit),
        )
        is_passed = state.saved_end_frame <= awaited_frame < saved_end_frame
        # A failed write may have reached the disk, and is then the newer copy.
        is_current = state == self._stored == self._writing and not is_passed
        if is_current and self.exists and not self._unreadable:
            return []
        saved_end_frame = max(saved_end_frame, state.saved_end_frame)
        state = replace(state, saved_end_frame=saved_end_frame, wall_offset=wall_offset)
        self._writing = replace(state, sequence=state.sequence + 1)
        write = create_state_write(self._writing.sequence, msgspec.json.encode(self._writing))
        # Overwriting a part of an unreadable sector would fail.
        return [*(Write(name, 0, b"") for name in self._unreadable), write]

    def confirm_writes(self) -> None:
        self._stored, self._unreadable = self._writing, []

    def _choose_limit(self, limit: OffsetLimit) -> OffsetLimit | None:
        """Keep the stored one while it is near `limit`. Its drift ends that after about 100 s."""
        if limit.offset_s == -math.inf:
            return None
        stored = self.limit
        error_s = stored.extrapolate(limit.measured_at) - limit.offset_s if stored else math.inf
        return stored if abs(error_s) <= RESOLUTION_S else limit
