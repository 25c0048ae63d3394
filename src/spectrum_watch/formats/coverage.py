"""Regional coverage: which regions had too few contributors for a map to show them idle."""

from bisect import bisect_right
from collections.abc import Mapping, Sequence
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
        self.names: list[str] = []
        """In order of first use, so a later assignment changes no index."""
        self._frames: list[int] = []
        self._members: list[dict[str, int]] = [{}]
        """Each region's bitmap: empty, and then from each of `_frames`."""
        self._get_cached = lru_cache(maxsize=256)(self._compute_coverage)
        self.assign_receivers(0, dict(enumerate(receiver_regions)))

    def assign_receivers(self, frame: int, regions: Mapping[int, str]) -> None:
        """Put receivers into `regions` from `frame` on. Calls are in frame order."""
        moved = sum(1 << receiver_id for receiver_id in regions)
        members = {name: bitmap & ~moved for name, bitmap in self._members[-1].items()}
        for receiver_id, name in regions.items():
            members[name] = members.get(name, 0) | 1 << receiver_id
        self.names = list(members)
        self._frames.append(frame)
        self._members.append(members)

    def get_coverage(self, record: MapRecord) -> Coverage:
        if not record.excluded:
            return _FULL_COVERAGE
        version = bisect_right(self._frames, record.frame)
        return self._get_cached(version, record.contributors, record.excluded)

    def _compute_coverage(
        self, version: int, contributors: Ranges, excluded: tuple[tuple[Exclusion, Ranges], ...]
    ) -> Coverage:
        present, bitmaps = convert_to_bitmap(contributors), list(self._members[version].values())
        absent = convert_to_bitmap(pair for _, ranges in excluded for pair in ranges)
        uncovered = tuple(
            index
            for index, members in enumerate(bitmaps)
            if (members & present).bit_count() < (members & absent).bit_count()
        )
        return Coverage(uncovered, absent & sum(bitmaps[index] for index in uncovered))
