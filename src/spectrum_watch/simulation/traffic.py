"""Ground truth: which channels transmit in a frame, how strongly, and from where.

Traffic is a pure function of (seed, frame), so every radio process and every later check derives
the same truth without shared state.
"""

from collections.abc import Sequence
from dataclasses import dataclass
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


class RandomTraffic:
    """Seeded traffic made of independent emitter groups."""

    def __init__(self, groups: Sequence[EmitterGroup], seed: int, channel_count: int) -> None:
        generator = np.random.default_rng([seed, 0])
        self._groups = groups
        self._channel_count = channel_count
        self._popularity_order = generator.permutation(channel_count)
        weights = np.arange(1, channel_count + 1) ** -ZIPF_EXPONENT
        self._popularity_cdf = np.cumsum(weights) / weights.sum()
        self._holding_frames = [
            generator.integers(*group.holding_frames, size=group.count, endpoint=True)
            for group in groups
        ]
        self._keys = [generator.integers(2**62, size=(group.count, 5)) for group in groups]
        self._mast_offsets = generator.uniform(-0.5, 0.5, (MAST_COUNT, 2))

    def get_emitters(self, frame: int) -> Emitters:
        rows = [np.empty((0, 4))]
        for group, holding, keys in zip(
            self._groups, self._holding_frames, self._keys, strict=True
        ):
            if frame % group.period_frames < group.period_frames // 2:
                continue
            counters = keys + ((frame + keys[:, 0]) // holding)[:, None]
            draws = (mix_bits(counters.view(np.uint64)) >> np.uint64(11)) / 2.0**53
            channels = self._choose_channels(group, draws[:, 0])
            snr_db = np.interp(draws[:, 1], (0, 1), group.snr_db)
            positions = draws[:, 2:4]
            if group.mast_spread is not None:
                masts = (draws[:, 2] * MAST_COUNT).astype(np.int64)
                positions = 0.5 + group.mast_spread * self._mast_offsets[masts]
            table = np.column_stack([channels, snr_db, positions])
            rows.append(self._expand_channels(group, table[draws[:, 4] < group.duty_cycle]))
        table = np.concatenate(rows)
        channels, indices = np.unique(table[:, 0].astype(np.int64), return_index=True)
        return Emitters(channels, table[indices, 1], table[indices, 2:])

    def _choose_channels(
        self, group: EmitterGroup, draws: NDArray[np.float64]
    ) -> NDArray[np.int64]:
        if group.zipf:
            return self._popularity_order[np.searchsorted(self._popularity_cdf[:-1], draws)]
        return (draws * self._channel_count).astype(np.int64)

    def _expand_channels(
        self, group: EmitterGroup, table: NDArray[np.float64]
    ) -> NDArray[np.float64]:
        """Turn one row per emitter into one row per channel that it occupies."""
        gains_db = [0.0] * group.width
        if group.leakage_db is not None:
            gains_db = [group.leakage_db, *gains_db, group.leakage_db]
        expanded = np.repeat(table[:, None], len(gains_db), axis=1)
        expanded[..., 0] = (expanded[..., 0] + np.arange(len(gains_db))) % self._channel_count
        expanded[..., 1] += gains_db
        return expanded.reshape(-1, 4)


@compile_cached()
def mix_bits(key: Any) -> Any:
    """Hash a uint64, or an array of them, to independent random bits (SplitMix64)."""
    bits = key * np.uint64(0x9E3779B97F4A7C15)
    bits = (bits ^ (bits >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ (bits >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return bits ^ (bits >> np.uint64(31))
