"""A receiver's matrices, and the measurements of each in memory and on disk. No I/O."""

import hashlib
import itertools
from collections.abc import Iterator, Mapping

import numpy as np

from spectrum_watch.configuration import Band
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.frame_set import FrameSet
from spectrum_watch.protocol.fusion import FingerprintRanges
from spectrum_watch.protocol.records import FRAME_LIMIT, FrameRanges
from spectrum_watch.receiver import data_files
from spectrum_watch.receiver.data_files import GENERATION_FILES, Files, GenerationFiles, Write
from spectrum_watch.receiver.manifest import find_unindexed_frames
from spectrum_watch.receiver.matrix_analysis import load_analysis
from spectrum_watch.receiver.measurement_log import MeasurementLog
from spectrum_watch.receiver.slot_index import MAX_REVISION

CACHED_FRAME_COUNT = 256
"""How many written measurements stay in memory. Older ones are read from the log."""

OVERFLOW_FRAME_COUNT = 4096
"""How many measurements that a full log has refused stay usable in memory."""

MAX_FINGERPRINT_RANGE_COUNT = 64
_TOO_MANY_MATRICES = (
    f"the matrix cannot change while measurements of {len(GENERATION_FILES)} matrices or "
    "calibrations, "
    f"or from before {MAX_FINGERPRINT_RANGE_COUNT} changes of the matrix, await their maps"
)


class Generation:
    """One matrix and one calibration, and the measurements that were taken with them."""

    def __init__(
        self, band: Band, files: Files, names: GenerationFiles, values: bytes, calibration_db: float
    ) -> None:
        matrix = np.frombuffer(values, "<f4").reshape(band.projection_count, -1)
        self.names = names
        self.digest = hashlib.sha256(values).digest()
        self.pursuit, self.fingerprint, self._analysis_writes = load_analysis(
            files, names.analysis, matrix, self.digest
        )
        self.calibration_db = calibration_db
        self.pursuit.set_calibration(calibration_db)
        self.log = MeasurementLog(files, names, 4 * band.projection_count, self.digest)
        self.unwritten: dict[int, bytes] = {}
        """The accepted measurements that are not in `log`, in order of arrival."""
        self.valid: dict[int, bytes] = {}
        """The valid measurements of `unwritten`, and the most recent ones of `log`."""
        self.overflow: dict[int, bytes] = {}
        self.writing: dict[int, bytes] = {}
        """The part of `unwritten` that the current commit writes."""
        self.revisions: dict[int, int] = {}
        """Those of the replacements in `unwritten` and `overflow`."""
        self.matrix_writes: list[Write] = []

    @property
    def is_empty(self) -> bool:
        return not (self.log.frame_count or self.unwritten or self.overflow)

    def get_measurement(self, frame: int, *, valid_only: bool) -> bytes | None:
        return (
            (self.valid if valid_only else self.unwritten).get(frame)
            or self.overflow.get(frame)
            or self.log.read_measurement(frame, valid_only=valid_only)
        )

    def iterate_valid(self, frames: range) -> Iterator[tuple[int, bytes]]:
        """Yield the valid ones of `frames` with their values, in any order."""
        yield from self.log.iterate_valid(frames)
        for frame, is_valid in self._iterate_buffered(frames.start, frames.stop):
            if is_valid:
                yield frame, self.valid.get(frame) or self.overflow[frame]

    def get_revision(self, frame: int) -> int | None:
        """Return None if the frame is not stored."""
        if frame in self.unwritten or frame in self.overflow:
            return self.revisions.get(frame, 0)
        extent = self.log.index.find_extent(frame)
        return extent.revision if extent else None

    def iterate_replaced_ranges(self) -> Iterator[tuple[int, int]]:
        extents = self.log.index.iterate_extents(0, FRAME_LIMIT)
        yield from ((extent.frame, extent.end_frame) for extent in extents if extent.revision)
        yield from ((frame, frame + 1) for frame in self.revisions)

    def iterate_ranges(self, start: int, end: int) -> Iterator[tuple[int, int, bool]]:
        """Yield the stored ranges from `start` up to `end`, and whether each is valid."""
        for extent in self.log.index.iterate_extents(start, end):
            yield extent.frame, extent.end_frame, extent.is_valid
        for frame, is_valid in self._iterate_buffered(start, end):
            yield frame, frame + 1, is_valid

    def count_frames(self, start: int, end: int) -> tuple[int, int]:
        stored_count, valid_count = self.log.index.count_frames(start, end)
        validities = [is_valid for _, is_valid in self._iterate_buffered(start, end)]
        return stored_count + len(validities), valid_count + sum(validities)

    def find_span(self, start: int, end: int) -> range:
        """Return the shortest range that holds its stored frames from `start` up to `end`."""
        span = self.log.index.find_span(start, end)
        if frames := [frame for frame, _ in self._iterate_buffered(start, end)]:
            return range(min(span.start, *frames), max(span.stop, max(frames) + 1))
        return span

    def drop_unwritten(self, frame: int, *, is_usable: bool) -> None:
        del self.unwritten[frame]
        if (values := self.valid.pop(frame, None)) and is_usable:
            self.overflow[frame] = values
            if len(self.overflow) > OVERFLOW_FRAME_COUNT:
                self._remove_buffered(next(iter(self.overflow)))
        else:
            self._remove_buffered(frame)

    def supersede_frame(self, frame: int) -> None:
        self._remove_buffered(frame)
        self.log.supersede_frame(frame)

    def discard_frames(self, closed: FrameSet, newly_closed: FrameSet) -> None:
        self.log.discard_frames(closed, newly_closed)
        for frame in [frame for frame in self.overflow if frame in closed]:
            self._remove_buffered(frame)

    def prepare_writes(self, capacity: int) -> list[Write]:
        writes = self.log.prepare_writes(self.writing, self.valid, self.revisions, capacity)
        return self.matrix_writes + writes + self._analysis_writes

    def confirm_writes(self) -> None:
        self.matrix_writes, self._analysis_writes = [], []
        self.log.confirm_writes()
        for frame in self.writing:
            del self.unwritten[frame]
            self.revisions.pop(frame, None)
        cached = [frame for frame in self.valid if frame not in self.unwritten]
        for frame in cached[:-CACHED_FRAME_COUNT]:
            del self.valid[frame]

    def _iterate_buffered(self, start: int, end: int) -> Iterator[tuple[int, bool]]:
        """Yield the stored frames that are not in `log`, and whether each is valid."""
        frames = range(start, end)
        for buffer, valid in (self.unwritten, self.valid), (self.overflow, self.overflow):
            shorter, longer = (frames, buffer) if len(frames) < len(buffer) else (buffer, frames)
            for frame in filter(longer.__contains__, shorter):
                yield frame, frame in valid

    def _remove_buffered(self, frame: int) -> None:
        for buffer in self.unwritten, self.writing, self.valid, self.overflow, self.revisions:
            buffer.pop(frame, None)


class MeasurementStore:
    """Keeps a replaced matrix for as long as any of its measurements may get a map."""

    def __init__(
        self,
        band: Band,
        files: Files,
        owner: str,
        is_owner_verified: bool,
        calibration_db: float = 0,
        stored_calibrations: Mapping[str, float] | None = None,
    ) -> None:
        """`calibration_db` applies to new measurements, and to a log that has no stored one."""
        self._calibration_db = calibration_db
        self.calibrations = dict(stored_calibrations or {})
        """In dB, by the name of the log. They must be on disk before its measurements."""
        self.generations: list[Generation] = []
        """The last has the radio's current matrix."""
        self._band, self._files, self._owner = band, files, owner
        self._obsolete: set[GenerationFiles] = set()
        self._incompatible: set[GenerationFiles] = set()
        """Their matrices have another size than `band` requires. Either may be the wrong one."""
        self.unreadable: set[GenerationFiles] = set()
        """A read failed, so they may hold measurements that are not indexed. They are kept."""
        self._is_owner_verified = is_owner_verified
        self._are_manifests_read = False
        matrices = {names: self._load_generation(names) for names in GENERATION_FILES}
        # If this order is wrong, `Setup` makes the radio send its matrix again.
        self.generations.sort(key=lambda item: item.find_span(0, FRAME_LIMIT).stop or FRAME_LIMIT)
        self.current = self.generations[-1] if self.generations else None
        self._supersede_replaced_frames()
        if self.current and not self._is_writable(self.current):
            self.select_matrix(matrices[self.current.names])

    @property
    def written_count(self) -> int:
        return sum(generation.log.frame_count for generation in self.generations)

    @property
    def has_unindexed_log(self) -> bool:
        """Whether measurements from before the start may be stored although none is found."""
        if self.unreadable or self.current:
            return bool(self.unreadable)
        return any(len(self._files.get(names.log, b"")) for names in GENERATION_FILES)

    @property
    def has_unwritten_replacements(self) -> bool:
        return any(generation.revisions for generation in self.generations)

    def is_durable(self, generation: Generation) -> bool:
        names = generation.names.matrix, generation.names.log
        return all(data_files.is_durable(self._files, name) for name in names)

    def take_lost_ranges(self) -> FrameRanges:
        """Return the frames that were found to have a damaged slot or matrix since the last call.

        Call it before `discard_frames`, and only if `current` is set: a log has no index until its
        matrix is known.
        """
        ranges: FrameRanges = ()
        if not self._are_manifests_read:
            self._are_manifests_read = True
            indexes = [generation.log.index for generation in self.generations]
            for names in GENERATION_FILES:
                if names not in self._incompatible and len(self._files.get(names.manifest, b"")):
                    ranges += find_unindexed_frames(
                        self._files, names.manifest, indexes
                    ).list_ranges()
        for generation in self.generations:
            if generation.log.lost.range_count:
                ranges += generation.log.lost.list_ranges()
                generation.log.lost = FrameSet()
        return ranges

    def count_written_frames(self, start: int, end: int) -> int:
        return sum(item.log.index.count_frames(start, end)[0] for item in self.generations)

    def has_matrix(self, digest: bytes) -> bool:
        """Return whether the matrix is stored, or measurements that were taken with it are."""
        if any(item.digest == digest for item in self.generations):
            return True
        return any(log.frame_count for log in self._open_unused_logs(digest).values())

    def reload_unreadable(self) -> None:
        unreadable, self.unreadable = self.unreadable, set()
        others = [item for item in self.generations if item.names not in unreadable]
        self.generations = []
        matrices = {names: self._load_generation(names) for names in sorted(unreadable)}
        self.generations += others
        self._supersede_replaced_frames()
        if not self.current and self.generations and not self.unreadable:
            self.current = self.generations[-1]
            if self.current.names in matrices and not self._is_writable(self.current):
                self.select_matrix(matrices[self.current.names])

    def release_unreadable(self) -> None:
        """Delete the unreadable files. Every frame that they can hold must be closed."""
        self.generations = [item for item in self.generations if item.names not in self.unreadable]
        self._obsolete |= self.unreadable
        self.unreadable = set()

    def select_matrix(self, values: bytes, *, refuses_defect: bool = False) -> None:
        """Make `values` the current matrix. One with a defect may serve stored measurements."""
        if len(self.list_previous_fingerprints()) >= MAX_FINGERPRINT_RANGE_COUNT:
            raise InputError(_TOO_MANY_MATRICES)
        digest = hashlib.sha256(values).digest()
        writable = filter(self._is_writable, self.generations)
        generation = next(
            (item for item in reversed(list(writable)) if item.digest == digest), None
        )
        if generation is None:
            names = self._select_files(digest)
            generation = self._create_generation(names, values)
            if refuses_defect and generation.pursuit.defect:
                raise InputError(generation.pursuit.defect)
            data = data_files.encode_matrix_header(self._owner, values) + values
            name = names.matrix
            generation.matrix_writes = [Write(name, 0, data), Write(name, len(data), b"")]
        else:
            self.generations.remove(generation)
        self.generations.append(generation)
        self.current = generation
        self._supersede_replaced_frames()
        if generation.calibration_db != self._calibration_db:  # Its log had older measurements.
            self.select_matrix(values)

    def replace_measurement(self, frame: int, values: bytes, *, is_valid: bool) -> None:
        """Store `values` under the current matrix, in place of the frame's measurement.

        A restart finds the previous measurement until a commit has written this one.
        """
        assert self.current is not None
        revision = max(generation.get_revision(frame) or 0 for generation in self.generations)
        for generation in self.generations:
            generation.supersede_frame(frame)
        self.current.unwritten[frame] = values
        self.current.revisions[frame] = min(revision + 1, MAX_REVISION)
        if is_valid:
            self.current.valid[frame] = values

    def has_superseded_slot(self, frame: int) -> bool:
        return any(frame in generation.log.superseded for generation in self.generations)

    def confirm_writes(self, generation: Generation) -> None:
        replaced = generation.revisions.keys() & generation.writing.keys()
        generation.confirm_writes()
        if replaced:
            for item in self.generations:
                item.log.release_superseded(replaced)

    def list_previous_fingerprints(self) -> FingerprintRanges:
        """Return disjoint ranges that hold the frames of replaced matrices, and no other frame."""
        ranges: list[tuple[int, int, bytes]] = []
        start = 0
        while len(self.generations) > 1 and len(ranges) < MAX_FINGERPRINT_RANGE_COUNT:
            (start, index), (end, _), *_ = sorted(
                (generation.find_span(start, FRAME_LIMIT).start, index)
                for index, generation in enumerate(self.generations)
            )
            if start == FRAME_LIMIT:
                break
            if (generation := self.generations[index]) is not self.current and start < end:
                ranges.append(
                    (start, generation.find_span(start, end).stop, generation.fingerprint)
                )
            start = max(end, start + 1)
        return tuple(ranges)

    def find_measurement(self, frame: int, *, valid_only: bool) -> tuple[Generation, bytes] | None:
        for generation in reversed(self.generations):
            if values := generation.get_measurement(frame, valid_only=valid_only):
                return generation, values
        return None

    def find_span(self, start: int, end: int) -> range:
        spans = [generation.find_span(start, end) for generation in self.generations]
        first_frame = min((span.start for span in spans), default=end)
        return range(first_frame, max((span.stop for span in spans), default=start))

    def find_preceding(self, frame: int) -> tuple[int, bytes]:
        """Return the last stored frame before `frame` and its values, or -1 and no values."""
        if not (found := self.find_measurement(frame - 1, valid_only=False)):
            frame = self.find_span(0, frame).stop
            found = self.find_measurement(frame - 1, valid_only=False)
        return (frame - 1, found[1]) if found else (-1, b"")

    def count_frames(self, start: int, end: int) -> tuple[int, int]:
        """Return how many frames from `start` up to `end` are stored, and how many are valid."""
        counts = [generation.count_frames(start, end) for generation in self.generations]
        if sum(stored_count > 0 for stored_count, _ in counts) <= 1:
            return max(counts, default=(0, 0))
        stored, valid = FrameSet(), FrameSet()  # A frame that was unreadable may be stored twice.
        for generation in self.generations:
            for first_frame, end_frame, is_valid in generation.iterate_ranges(start, end):
                stored.add_range(first_frame, end_frame)
                if is_valid:
                    valid.add_range(first_frame, end_frame)
        return stored.count_frames(), valid.count_frames()

    def discard_frames(
        self, closed: FrameSet, newly_closed: FrameSet, is_configuration_confirmed: bool
    ) -> list[Write]:
        """Return the writes that delete the matrices which no measurement needs any more.

        Under a wrong fixed key, open frames seem closed and a log seems empty. So no log is
        affected unless `is_configuration_confirmed`.
        """
        if is_configuration_confirmed:
            self._obsolete |= self._incompatible
            self._incompatible.clear()
        for generation in list(self.generations):
            if is_configuration_confirmed:
                generation.discard_frames(closed, newly_closed)
            elif len(self._files.get(generation.names.log, b"")):
                continue
            is_kept = generation is self.current or generation.log.has_read_error
            if generation.is_empty and not is_kept:
                self.generations.remove(generation)
                self._obsolete.add(generation.names)
        return [Write(name, 0, b"") for name in itertools.chain(*sorted(self._obsolete))]

    def confirm_deletions(self, writes: list[Write]) -> None:
        self._obsolete = {item for item in self._obsolete if Write(item.log, 0, b"") not in writes}

    def _supersede_replaced_frames(self) -> None:
        """Remove the slots from the index whose replacements are under another matrix."""
        for generation, other in itertools.permutations(self.generations, 2):
            for start, end in generation.iterate_replaced_ranges():
                for frame in other.log.index.find_span(start, end):
                    extent = other.log.index.find_extent(frame)
                    if extent and extent.revision < (generation.get_revision(frame) or 0):
                        other.supersede_frame(frame)
                        if generation.log.index.find_extent(frame):
                            other.log.release_superseded({frame})

    def _select_files(self, digest: bytes) -> GenerationFiles:
        """Prefer a log that has measurements of this matrix, whose own file was damaged."""
        logs = self._open_unused_logs(digest)
        self.unreadable |= {names for names, log in logs.items() if log.has_read_error}
        candidates = [
            names
            for names, log in logs.items()
            if names not in self.unreadable or (log.frame_count and not log.has_read_error)
        ]
        if not candidates:
            raise InputError(_TOO_MANY_MATRICES)
        selected = max(candidates, key=lambda names: logs[names].frame_count)
        self.unreadable.discard(selected)
        if not logs[selected].frame_count:
            self.calibrations.pop(selected.log, None)
        return selected

    def _open_unused_logs(self, digest: bytes) -> dict[GenerationFiles, MeasurementLog]:
        used = {generation.names for generation in self.generations}
        used |= self._obsolete | self._incompatible
        size = 4 * self._band.projection_count
        return {
            names: MeasurementLog(self._files, names, size, digest)
            for names in GENERATION_FILES
            if names not in used
        }

    def _is_writable(self, generation: Generation) -> bool:
        is_calibrated = generation.calibration_db == self._calibration_db
        return is_calibrated and not generation.log.has_read_error

    def _create_generation(self, names: GenerationFiles, values: bytes) -> Generation:
        calibration_db = self.calibrations.setdefault(names.log, self._calibration_db)
        return Generation(self._band, self._files, names, values, calibration_db)

    def _load_generation(self, names: GenerationFiles) -> bytes:
        """Append the stored generation, if it is usable, and return its matrix."""
        band, files = self._band, self._files
        try:
            matrix = data_files.read_matrix(
                files, names.matrix, self._owner, self._is_owner_verified
            )
        except OSError:
            self.unreadable.add(names)
            return b""
        if matrix is None:
            return b""
        if len(matrix.values) != 4 * band.projection_count * band.channel_count:
            self._incompatible.add(names)
            return b""
        self.generations.append(generation := self._create_generation(names, matrix.values))
        if generation.log.has_read_error:
            self.unreadable.add(names)
        return matrix.values
