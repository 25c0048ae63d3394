"""Scores saved maps against ground truth and against centralized SOMP."""

from array import array
from collections import Counter
from collections.abc import Callable, Sequence

import numpy as np
from msgspec import Struct

from spectrum_watch.api import OccupancyMap
from spectrum_watch.errors import InputError
from spectrum_watch.simulation.matching import ListedFrame, MapMatcher
from spectrum_watch.simulation.sources import Source

FRAMES_PER_BATCH = 96

IndexedMap = tuple[int, OccupancyMap]
"""A map with the source's index for its frame."""


class Latency(Struct):
    p50_ms: float
    p99_ms: float
    max_ms: float
    drift_ms: float
    """The median of the last tenth of the maps minus that of the first: a growing backlog."""


class Agreement(Struct):
    """Shares of the sampled maps that match the centralized reference (`matching.py`)."""

    sample_count: int
    match_rate: float
    """SOMP over every valid measurement. An `insufficient` map is a mismatch."""
    match_rate_over_contributors: float
    """SOMP over the map's own contributors. `insufficient` maps are left out."""


class Summary(Struct):
    map_count: int
    statuses: dict[str, int]
    full_participation_rate: float
    """The share of maps that exclude no receiver except as `invalid`."""
    mean_iterations: float
    true_channel_count: int
    missed_channel_count: int
    false_channel_count: int
    latency: Latency | None = None
    agreement: Agreement | None = None


class Tally:
    """Running totals over maps, and an evenly spaced sample of them in bounded memory."""

    def __init__(self, source: Source, sample_count: int) -> None:
        self.latencies_ms = array("f")
        self.totals: Counter[str] = Counter()
        self.source = source
        self._statuses: Counter[str] = Counter()
        self._sample_count = sample_count
        self._sample: list[IndexedMap] = []
        self._sample_stride = 1

    def add_map(self, index: int, item: OccupancyMap, latency_ms: float | None = None) -> None:
        if self.totals["maps"] % self._sample_stride == 0:
            self._sample.append((index, item))
            if len(self._sample) > 2 * self._sample_count:
                self._sample, self._sample_stride = self._sample[::2], 2 * self._sample_stride
        self._statuses[item.status] += 1
        self.totals["maps"] += 1
        self.totals["iterations"] += item.iterations
        self.totals["complete"] += item.excluded.keys() <= {"invalid"}
        if latency_ms is not None:
            self.latencies_ms.append(latency_ms)
        truth = self.source.get_active_channels(index)
        if truth is not None and item.channels is not None:
            self.totals["true"] += len(truth)
            self.totals["missed"] += len(set(truth).difference(item.channels))
            self.totals["false"] += len(set(item.channels).difference(truth))

    def get_sample(self) -> list[IndexedMap]:
        count = min(self._sample_count, len(self._sample))
        return [self._sample[index * len(self._sample) // count] for index in range(count)]

    def summarize(self) -> Summary:
        totals = self.totals
        return Summary(
            map_count=totals["maps"],
            statuses=dict(self._statuses),
            full_participation_rate=totals["complete"] / max(totals["maps"], 1),
            mean_iterations=totals["iterations"] / max(totals["maps"], 1),
            true_channel_count=totals["true"],
            missed_channel_count=totals["missed"],
            false_channel_count=totals["false"],
            latency=summarize_latency(self.latencies_ms) if self.latencies_ms else None,
        )


def summarize_latency(latencies_ms: Sequence[float]) -> Latency:
    values = np.array(latencies_ms, float)
    tenth = max(len(values) // 10, 1)
    drift = np.median(values[-tenth:]) - np.median(values[:tenth])
    figures = (*np.percentile(values, (50, 99, 100), method="higher"), drift)
    return Latency(*(round(float(figure), 1) for figure in figures))


def compare_with_reference(
    source: Source,
    receiver_count: int,
    sample: Sequence[IndexedMap],
    on_progress: Callable[[int], None],
) -> Agreement:
    matcher = MapMatcher(source.open_signals(range(receiver_count)), source.get_active_channels)
    match_count = own_match_count = solved_count = 0
    for start in range(0, len(sample), FRAMES_PER_BATCH):
        batch = [
            row for row in sample[start : start + FRAMES_PER_BATCH] if row[1].channels is not None
        ]
        if batch:
            maps = [
                ListedFrame(
                    index,
                    item.channels or (),
                    item.method,
                    item.residual_level_db,
                    item.scores or (),
                    item.iterations,
                )
                for index, item in batch
            ]
            mask = np.zeros((len(batch), receiver_count), bool)
            for row, (_, item) in zip(mask, batch, strict=True):
                for first, last in item.contributors:
                    if last >= receiver_count:
                        raise InputError(
                            f"frame {item.frame} lists receiver {last}, which has no radio"
                        )
                    row[first : last + 1] = True
            flags = matcher.flag_matches(maps, np.ones_like(mask), checks_repetition=True)
            match_count += sum(flags)
            rows = [
                row for row, (_, item) in enumerate(batch) if item.excluded.keys() - {"invalid"}
            ]
            partial = [maps[row] for row in rows]
            own_match_count += sum(flags) - sum(flags[row] for row in rows)
            own_match_count += sum(
                matcher.flag_matches(partial, mask[rows], checks_repetition=False)
            )
            solved_count += len(batch)
        on_progress(min(start + FRAMES_PER_BATCH, len(sample)))
    return Agreement(
        len(sample), match_count / max(len(sample), 1), own_match_count / max(solved_count, 1)
    )
