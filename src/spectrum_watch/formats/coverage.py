"""Regional coverage: which regions had too few contributors for a map to show them idle."""

from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

from spectrum_watch.protocol.bitmaps import Ranges, convert_to_bitmap
from spectrum_watch.protocol.records import Exclusion, MapRecord


class Coverage(NamedTuple):
    uncovered_regions: tuple[int, ...] = ()
    """Indices into `Regions.names`."""
    missing_receivers: int = 0
    """Bitmap of the excluded receivers of those regions."""


_FULL_COVERAGE = Coverage()


class Regions:
    """A region is uncovered in a map if under half of its roster contributed."""

    def __init__(self, receiver_regions: Sequence[str] = ()) -> None:
        members: dict[str, int] = {}
        for receiver_id, name in enumerate(receiver_regions):
            members[name] = members.get(name, 0) | 1 << receiver_id
        self.names = list(members)
        """In order of first receiver, so appending receivers changes no index."""
        self._members = list(members.values())
        self._get_cached = lru_cache(maxsize=256)(self._compute_coverage)

    def get_coverage(self, record: MapRecord) -> Coverage:
        if not record.excluded:
            return _FULL_COVERAGE
        return self._get_cached(record.contributors, record.excluded)

    def _compute_coverage(
        self, contributors: Ranges, excluded: tuple[tuple[Exclusion, Ranges], ...]
    ) -> Coverage:
        present = convert_to_bitmap(contributors)
        absent = convert_to_bitmap(pair for _, ranges in excluded for pair in ranges)
        uncovered = tuple(
            index
            for index, members in enumerate(self._members)
            if (members & present).bit_count() < (members & absent).bit_count()
        )
        return Coverage(uncovered, absent & sum(self._members[index] for index in uncovered))
