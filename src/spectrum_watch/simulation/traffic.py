"""Ground truth: which channels transmit in a frame, how strongly, and from where.

Traffic is a pure function of (seed, frame), so every radio process and every later check derives
the same truth without shared state.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.recovery.kernel_cache import compile_cached

ZIPF_EXPONENT = 1.1
MAST_COUNT = 6


class Emitters(NamedTuple):
    """The active channels of one frame. Every field has one entry per channel."""

    channels: NDArray[np.int64]
    snr_db: NDArray[np.float64]
    """Mean received power of a unit-norm column over the noise variance of one projection."""
    positions: NDArray[np.float64]
    """Coordinates in the unit square, shape [channels, 2]."""


class Traffic(Protocol):
    def get_emitters(self, frame: int) -> Emitters: ...


@dataclass(frozen=True)
class EmitterGroup:
    """Emitters that redraw their channel, power and position after a holding time."""

    count: int
    snr_db: tuple[float, float]
    holding_frames: tuple[int, int] = (1, 1)
    duty_cycle: float = 1.0
    zipf: bool = False
    """Draw channels by Zipf popularity instead of uniformly."""
    width: int = 1
    """The number of adjacent channels that each emitter occupies."""
    leakage_db: float | None = None
    """The relative power in the channel on either side of each emitter."""
    mast_spread: float | None = None
    """Transmit from MAST_COUNT fixed masts, in a central square with this side."""
    period_frames: int = 1
    """Transmit only during the second half of every period; 1 means always."""

    def list_gains_db(self) -> list[float]:
        """Return the relative power in each channel of one emitter."""
        leakage_db = [] if self.leakage_db is None else [self.leakage_db]
        return [*leakage_db, *[0.0] * self.width, *leakage_db]


class RandomTraffic:
    """Seeded traffic made of independent emitter groups."""

    def __init__(self, groups: Sequence[EmitterGroup], seed: int, channel_count: int) -> None:
        generator = np.random.default_rng([seed, 0])
        popularity_order = generator.permutation(channel_count)
        weights = np.arange(1, channel_count + 1) ** -ZIPF_EXPONENT
        popularity_cdf = np.cumsum(weights) / weights.sum()
        holding_frames = [
            generator.integers(*group.holding_frames, size=group.count, endpoint=True)
            for group in groups
        ]
        keys = [generator.integers(2**62, size=(group.count, 5)) for group in groups]
        mast_offsets = generator.uniform(-0.5, 0.5, (MAST_COUNT, 2))
        self._groups = [
            (
                group.period_frames,
                partial(
                    _draw_channels,
                    group_keys,
                    group_holding_frames,
                    float(group.duty_cycle),
                    np.array(group.snr_db, float),
                    np.array(group.list_gains_db(), float),
                    popularity_order,
                    popularity_cdf[: -1 if group.zipf else 0],
                    0.5 + group.mast_spread * mast_offsets
                    if group.mast_spread is not None
                    else np.empty((0, 2)),
                ),
            )
            for group, group_keys, group_holding_frames in zip(
                groups, keys, holding_frames, strict=True
            )
        ]

    def get_emitters(self, frame: int) -> Emitters:
        rows = [draw(frame) for period, draw in self._groups if frame % period >= period // 2]
        return Emitters(*_select_first_rows(np.concatenate([np.empty((0, 4)), *rows])))


@compile_cached()
def _draw_channels(
    keys: NDArray[np.int64],
    holding_frames: NDArray[np.int64],
    duty_cycle: float,
    snr_range_db: NDArray[np.float64],
    gains_db: NDArray[np.float64],
    popularity_order: NDArray[np.int64],
    popularity_cdf: NDArray[np.float64],
    masts: NDArray[np.float64],
    frame: int,
) -> NDArray[np.float64]:
    """Return a row of channel, SNR and position for each channel that a group occupies.

    Channels are uniform if `popularity_cdf` is empty, and so are positions if `masts` is.
    """
    table, draws = np.empty((len(keys) * len(gains_db), 4)), np.empty(5)
    row_count, channel_count = 0, len(popularity_order)
    for emitter, emitter_keys in enumerate(keys):
        counter = (frame + emitter_keys[0]) // holding_frames[emitter]
        for index, key in enumerate(emitter_keys):
            draws[index] = (mix_bits(np.uint64(key + counter)) >> np.uint64(11)) / 2.0**53
        if draws[4] >= duty_cycle:
            continue
        channel = int(draws[0] * channel_count)
        if len(popularity_cdf):
            channel = popularity_order[np.searchsorted(popularity_cdf, draws[0])]
        snr_db = (snr_range_db[1] - snr_range_db[0]) * draws[1] + snr_range_db[0]
        x, y = masts[int(draws[2] * len(masts))] if len(masts) else draws[2:4]
        for offset, gain_db in enumerate(gains_db):
            table[row_count] = float((channel + offset) % channel_count), snr_db + gain_db, x, y
            row_count += 1
    return table[:row_count]


@compile_cached()
def _select_first_rows(table: NDArray[np.float64]) -> tuple[Any, Any, Any]:
    """Return the fields of `Emitters` from each channel's first row, in ascending channel order."""
    rows = np.empty_like(table)
    row_count = 0
    for index in np.argsort(table[:, 0], kind="mergesort"):
        if not row_count or table[index, 0] != rows[row_count - 1, 0]:
            for column in range(4):
                rows[row_count, column] = table[index, column]
            row_count += 1
    return rows[:row_count, 0].astype(np.int64), rows[:row_count, 1], rows[:row_count, 2:]


@compile_cached()
def mix_bits(key: Any) -> Any:
    """Hash a uint64, or an array of them, to independent random bits (SplitMix64)."""
    bits = key * np.uint64(0x9E3779B97F4A7C15)
    bits = (bits ^ (bits >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ (bits >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return bits ^ (bits >> np.uint64(31))
