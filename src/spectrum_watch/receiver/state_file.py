"""The stored state of a receiver, other than matrices and measurements. No I/O.

`state-0` and `state-1` are written alternately, so a torn write leaves the previous state. Each
starts with one line: a CRC-32 in eight hexadecimal digits, then the JSON object that it covers.
A data directory of an earlier release has neither file.
"""

import zlib

import msgspec
from msgspec.structs import replace

from spectrum_watch.receiver.arrivals import Run
from spectrum_watch.receiver.storage import FORMAT_VERSION, Files, Write, check_identity

STATE_FILES = ("state-0", "state-1")


class _Identity(msgspec.Struct):
    format_version: int
    owner: str


class _State(_Identity):
    sequence: int = 0
    boot_id: str = ""
    runs: tuple[Run, ...] = ()


def _compute_checksum(body: bytes) -> bytes:
    return b"%08x" % zlib.crc32(body)


class StateFile:
    def __init__(self, files: Files, owner: str, boot_id: str) -> None:
        self._boot_id = boot_id
        states = [_State(FORMAT_VERSION, owner)]
        for name in STATE_FILES:
            line = files.get(name, b"")[:].partition(b"\n")[0]
            if line[:8] == _compute_checksum(body := line[8:]):
                identity = msgspec.json.decode(body, type=_Identity)
                check_identity(identity.format_version, identity.owner, owner)
                states.append(msgspec.json.decode(body, type=_State))
        self._stored = self._writing = max(states, key=lambda state: state.sequence)

    @property
    def exists(self) -> bool:
        return self._stored.sequence > 0

    def read_runs(self) -> list[Run]:
        """The monotonic clock restarts at a boot, so the offsets of another boot are unknown."""
        if self._stored.boot_id == self._boot_id:
            return list(self._stored.runs)
        return [run._replace(offset_s=None) for run in self._stored.runs]

    def prepare_writes(self, runs: list[Run]) -> list[Write]:
        boot_id = self._boot_id if runs else ""
        state = replace(self._stored, boot_id=boot_id, runs=tuple(runs))
        # A failed write may have reached the disk, and is then the newer copy.
        if state == self._stored == self._writing and self.exists:
            return []
        self._writing = replace(state, sequence=state.sequence + 1)
        body = msgspec.json.encode(self._writing)
        return [Write(STATE_FILES[state.sequence % 2], 0, _compute_checksum(body) + body + b"\n")]

    def confirm_writes(self) -> None:
        self._stored = self._writing
