"""Which of an archive's files hold this log's records, and not those of a log that was replaced.

A hash authenticates every earlier record. So a file that passes through a position of the log has
the log's records up to there, and its own start is then a position of the log as well.
"""

from bisect import bisect_right, insort
from collections.abc import Iterable, Iterator
from operator import attrgetter
from typing import NamedTuple

from spectrum_watch.protocol.replication import Position
from spectrum_watch.replication.archive import (
    SUPERSEDED_LOG_ADVICE,
    Archive,
    ArchiveError,
    FileVersion,
    find_range,
)

_get_frame = attrgetter("frame")


class UnchainedFileError(ArchiveError):
    """The file is readable, but no chain of hashes leads from it to the log."""


class _ChainedFile(NamedTuple):
    version: FileVersion | None
    start: Position
    end_frame: int
    """Of its records that are known to be the log's."""


class ArchiveChain:
    """One thread at a time may update it, while others call `find_file`."""

    def __init__(self, archive: Archive) -> None:
        self.errors: dict[range, ArchiveError] = {}
        """By file, why it cannot supply removed frames that no other file supplies."""
        self.gaps: list[range] = []
        """The removed frames after the oldest file's that no file has."""
        self._archive = archive
        self._chained: dict[range, _ChainedFile] = {}
        self._lookup: tuple[list[range], dict[range, tuple[range, FileVersion | None]]] = [], {}

    def find_file(self, frame: int) -> range | None:
        """Return a chained file with `frame` that has not changed since the last update."""
        spans, files = self._lookup
        if not (span := find_range(spans, frame)):
            return None
        file, version = files[span]
        return file if self._archive.read_version(file) == version else None

    def update_files(self, log_positions: Iterable[Position], end_frame: int) -> None:
        """Chain the files that start before `end_frame`, the first frame that the log still has."""
        archive, errors = self._archive, dict[range, ArchiveError]()
        versions = {
            file: archive.read_version(file)
            for file in archive.list_files()
            if file.start < end_frame
        }
        positions = sorted({*log_positions, *(item.start for item in self._chained.values())})
        chained = {
            file: item
            for file, item in self._chained.items()
            if file in versions and item.version == versions[file]
        }
        for file, version in reversed(versions.items()):
            known_frame = chained[file].end_frame if file in chained else file.start
            first, last = (
                bisect_right(positions, frame, key=_get_frame) for frame in (known_frame, file.stop)
            )
            try:
                if match := archive.match_positions(file, positions[first:last][::-1]):
                    chained[file] = _ChainedFile(version, *match)
                    insort(positions, match[0])
            except ArchiveError as error:
                errors[file] = error
        files = {
            range(file.start, item.end_frame): (file, item.version)
            for file, item in chained.items()
        }
        spans = sorted(files, key=attrgetter("start", "stop"))
        self._chained, self._lookup = chained, (spans, files)
        self.gaps = list(_iterate_gaps(versions, end_frame))
        self.errors = {
            file: errors.get(file) or self._create_error(file)
            for file in versions
            if not _is_covered(spans, range(file.start, min(file.stop, end_frame)))
        }

    def _create_error(self, file: range) -> UnchainedFileError:
        return UnchainedFileError(
            f"the hashes of {self._archive.get_path(file)} do not lead to this cluster's log: "
            f"replace any missing or damaged later file, or {SUPERSEDED_LOG_ADVICE}"
        )


def _iterate_gaps(files: Iterable[range], end_frame: int) -> Iterator[range]:
    frame = None
    for file in (*files, range(end_frame, end_frame)):
        if frame is not None and frame < file.start:
            yield range(frame, file.start)
        frame = max(frame or 0, file.stop)


def _is_covered(spans: list[range], frames: range) -> bool:
    frame = frames.start
    while frame < frames.stop and (span := find_range(spans, frame)):
        frame = span.stop
    return frame >= frames.stop
