"""The stored state of a receiver, other than matrices and measurements. No I/O.

`state-0` and `state-1` are written alternately, so a torn write leaves the previous state. Each
starts with one line: a CRC-32 in eight hexadecimal digits, then the JSON object that it covers.
A data directory of an earlier release has neither file.
"""

import math
import zlib

import msgspec
from msgspec.structs import replace

from spectrum_watch.protocol.records import FrameRanges
from spectrum_watch.receiver.absences import StoredAbsences
from spectrum_watch.receiver.arrivals import Arrivals, Run
from spectrum_watch.receiver.data_files import FORMAT_VERSION, Files, Write, check_identity

STATE_FILES = ("state-0", "state-1")
WALL_OFFSET_RESOLUTION_S = 0.1


class _Identity(msgspec.Struct):
    format_version: int
    owner: str


class _State(_Identity):
    sequence: int = 0
    boot_id: str = ""
    runs: tuple[Run, ...] = ()
    wall_offset_s: float | None = None
    """The wall clock minus the monotonic clock of `runs`."""
    disputed: FrameRanges = ()
    absences: StoredAbsences = msgspec.field(default_factory=StoredAbsences)
    saved_end_frame: int = 0
    """It causes no write by itself. A silent radio's `absences` change at every commit."""


def _compute_checksum(body: bytes) -> bytes:
    return b"%08x" % zlib.crc32(body)


class StateFile:
    def __init__(self, files: Files, owner: str, boot_id: str) -> None:
        self._boot_id = boot_id
        states = [_State(FORMAT_VERSION, owner)]
        self._unreadable: list[str] = []
        for name in STATE_FILES:
            try:
                line = files.get(name, b"")[:].partition(b"\n")[0]
            except OSError:
                if self._unreadable:  # The whole disk may be failing, so a later start must retry.
                    raise
                self._unreadable.append(name)
                continue
            if line[:8] == _compute_checksum(body := line[8:]):
                identity = msgspec.json.decode(body, type=_Identity)
                check_identity(identity.format_version, identity.owner, owner)
                states.append(msgspec.json.decode(body, type=_State))
        self._stored = self._writing = max(states, key=lambda state: state.sequence)

    @property
    def exists(self) -> bool:
        return self._stored.sequence > 0

    @property
    def absences(self) -> StoredAbsences:
        return self._stored.absences

    @property
    def disputed(self) -> FrameRanges:
        return self._stored.disputed

    @property
    def saved_end_frame(self) -> int:
        return self._stored.saved_end_frame

    def has_absence(self, frame: int, *, is_live: bool) -> bool:
        """Return whether a restart would find it, whether or not the last write completes."""
        states = self._stored, self._writing
        return all(state.absences.has_frame(frame, is_live=is_live) for state in states)

    def read_wall_runs(self) -> list[Run]:
        """Return the runs of another boot, with its wall clock in place of its monotonic one."""
        state = self._stored
        if state.boot_id == self._boot_id or (wall_offset_s := state.wall_offset_s) is None:
            return []
        return [
            run._replace(
                offset_s=run.offset_s - wall_offset_s, measured_at=run.measured_at + wall_offset_s
            )
            for run in state.runs
            if run.offset_s is not None
        ]

    def read_runs(self) -> list[Run]:
        """The monotonic clock restarts at a boot, so the offsets of another boot are unknown."""
        if self._stored.boot_id == self._boot_id:
            return list(self._stored.runs)
        return [run._replace(offset_s=None) for run in self._stored.runs]

    def prepare_writes(
        self,
        arrivals: Arrivals,
        wall_offset_s: float,
        absences: StoredAbsences,
        saved_end_frame: int,
    ) -> list[Write]:
        runs = tuple(arrivals.runs)
        state = replace(
            self._stored,
            format_version=FORMAT_VERSION,
            boot_id=self._boot_id if runs else "",
            runs=runs,
            disputed=arrivals.disputed.list_ranges(),
            absences=absences,
        )
        stored_s = math.inf if state.wall_offset_s is None else state.wall_offset_s
        if runs and abs(wall_offset_s - stored_s) > WALL_OFFSET_RESOLUTION_S:
            state = replace(state, wall_offset_s=wall_offset_s)
        # A failed write may have reached the disk, and is then the newer copy.
        if state == self._stored == self._writing and self.exists and not self._unreadable:
            return []
        saved_end_frame = max(saved_end_frame, state.saved_end_frame)
        self._writing = replace(state, sequence=state.sequence + 1, saved_end_frame=saved_end_frame)
        body = msgspec.json.encode(self._writing)
        write = Write(STATE_FILES[state.sequence % 2], 0, _compute_checksum(body) + body + b"\n")
        # Overwriting a part of an unreadable sector would fail.
        return [*(Write(name, 0, b"") for name in self._unreadable), write]

    def confirm_writes(self) -> None:
        self._stored, self._unreadable = self._writing, []
