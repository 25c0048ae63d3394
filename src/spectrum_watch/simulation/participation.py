"""The share of the valid measurements that maps use, by link class."""

from collections.abc import Sequence

import numpy as np

from spectrum_watch.simulation.links import LinkClass

Ranges = Sequence[tuple[int, int]]


class Participation:
    """A measurement counts as valid unless its map lists it as `invalid`."""

    def __init__(self, links: Sequence[LinkClass]) -> None:
        self._links = links
        self._used_counts = np.zeros(len(links), int)
        self._valid_counts = np.zeros(len(links), int)

    def add_map(self, status: str, contributors: Ranges, invalid: Ranges) -> None:
        self._valid_counts += 1
        for first, last in invalid:
            self._valid_counts[first : last + 1] -= 1
        for first, last in () if status == "insufficient" else contributors:
            self._used_counts[first : last + 1] += 1

    def compute_shares(self) -> dict[str, float]:
        """Return the share over every `healthy` class, and that of each class."""
        masks = {"healthy": [link.is_healthy for link in self._links]}
        for link in sorted(set(self._links), key=lambda link: link.round_trip_s):
            masks[link.name] = [item == link for item in self._links]
        return {
            name: float(self._used_counts[mask].sum() / max(self._valid_counts[mask].sum(), 1))
            for name, mask in masks.items()
        }
