"""Learns each receiver's quiet level, and tells whether a frame's residual is far above those.

Very many channels of similar power look like noise to every test of the scores. They show only in
the residual level. Receivers differ in unit, so each is compared with its own quiet level, and the
median contributor decides. See journal/decisions/fusion/quiet-level.md.

A quiet level never rises: a signal that lasts cannot be told from a higher gain. It is replaced if
its receiver's matrix or calibration changes, and it falls only when most of the fleet's fall.
"""

import math
from typing import Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from spectrum_watch.recovery.query import LEVEL_CODES_PER_DB
from spectrum_watch.recovery.receiver_levels import ReceiverLevels
from spectrum_watch.recovery.statistics import RESIDUAL_ENERGY_FLOOR

MAX_EXCESS_DB = 10
"""A frame is `saturated` if more than half of the contributors exceed their levels by this much."""
SAMPLE_COUNT = 9
"""Levels are learned from each receiver's median over this many frames."""
SAMPLE_STRIDE = 7
"""In frames, once the fleet has quiet levels."""
_MIN_FALL_DB = 1
_MAX_FALL_RATIO = 2
"""A receiver's level falls at most this many times as far as the fleet's."""
_MIN_KNOWN_FRACTION = 1 / 4
"""Of the contributors. Fewer with a quiet level do not represent the fleet."""
_EXACT_FIT_OFFSET = round(-10 * math.log10(RESIDUAL_ENERGY_FLOOR)) * LEVEL_CODES_PER_DB
"""An exact fit's level is this many codes under its measurement's power."""

_ID_COUNT = 2**16
_UNKNOWN = -1
_CODE_BITS = 20
_STORED_STEP = 4
_ROW_TYPE = np.dtype([("id", "<u2"), ("front_end", "<u2"), ("level", "<i2")])


class _Table(msgspec.Struct, array_like=True):
    fixed_level_db: float | None
    rows: bytes
    """Of `_ROW_TYPE`, with levels in steps of `_STORED_STEP` codes."""
    previous_rows: bytes = b""
    """The same for the front ends that were replaced."""


class QuietLevels:
    def __init__(self) -> None:
        self.level_db: float | None = None
        """The fleet's: the operator's setting, or else the median receiver's."""
        self.is_fixed = False
        self.has_changed = False
        """Since the last call of `encode`."""
        self._front_ends = np.full(_ID_COUNT, _UNKNOWN, np.int32)
        self._codes = np.zeros(_ID_COUNT, np.int32)
        self._previous_rows = np.zeros(0, _ROW_TYPE)
        """Each receiver's last replaced level. Earlier frames can still be in recovery."""
        self._majority_excess = 0
        """The latest one for which most contributors had a quiet level."""
        self._samples: list[ReceiverLevels] = []
        self._skip_count = 0

    @classmethod
    def decode(cls, data: bytes) -> Self:
        table, result = msgspec.msgpack.decode(data, type=_Table), cls()
        rows = np.frombuffer(table.rows, _ROW_TYPE)
        result.level_db, result.is_fixed = table.fixed_level_db, table.fixed_level_db is not None
        result._front_ends[rows["id"]] = rows["front_end"]
        result._store_codes(rows["id"], rows["level"].astype(np.int32) * _STORED_STEP)
        result._previous_rows = np.frombuffer(table.previous_rows, _ROW_TYPE)
        result.has_changed = False
        return result

    def encode(self) -> bytes:
        self.has_changed, rows = False, self._create_rows(self._list_ids())
        fixed_level_db = self.level_db if self.is_fixed else None
        table = _Table(fixed_level_db, rows.tobytes(), self._previous_rows.tobytes())
        return msgspec.msgpack.encode(table)

    def _create_rows(self, ids: NDArray[np.integer]) -> NDArray[np.void]:
        rows = np.empty(len(ids), _ROW_TYPE)
        rows["id"], rows["front_end"] = ids, self._front_ends[ids]
        rows["level"] = self._codes[ids] // _STORED_STEP
        return rows

    def retain_receivers(self, roster: int) -> None:
        """Forget the receivers outside the bitmap `roster`."""
        data = np.frombuffer(roster.to_bytes(_ID_COUNT // 8, "little"), np.uint8)
        ids = self._list_ids()
        if len(ids := ids[np.unpackbits(data, bitorder="little")[ids] == 0]):
            self._front_ends[ids] = _UNKNOWN
            self._note_change()

    def fix_level(self, level_db: float) -> None:
        """Shift all levels so that their median is `level_db`, and stop lowering them."""
        self.level_db, self.is_fixed, self.has_changed = level_db, True, True
        if len(ids := self._list_ids()):
            shift = round(level_db * LEVEL_CODES_PER_DB) - _find_median(self._codes[ids])
            self._store_codes(ids, self._codes[ids] + shift)

    def is_exceeded(self, levels: ReceiverLevels) -> bool:
        excess = self._measure_excess(levels)
        if excess is None:
            excess = self._measure_previous_excess(levels)
        return excess is not None and excess >= MAX_EXCESS_DB * LEVEL_CODES_PER_DB

    def learn_frame(self, levels: ReceiverLevels, is_crowded: bool = False) -> None:
        """Add the next live frame.

        If it `is_crowded`, its levels are upper bounds. They count only while the fleet has no
        quiet levels or higher ones, since otherwise a jammer's could be the first to be learned.
        """
        if is_crowded and (excess := self._measure_excess(levels)) is not None and excess >= 0:
            return
        if self._skip_count:
            self._skip_count -= 1
            return
        # An exact fit shows no noise to learn. Its measurement's power still reveals a full band.
        codes = levels.codes + (levels.codes & 1) * _EXACT_FIT_OFFSET
        self._samples.append(levels._replace(codes=codes))
        if len(self._samples) == SAMPLE_COUNT:
            self._update_levels(_compute_medians(self._samples))
            self._samples = []
        if _represents_fleet(self._find_known(levels)):
            self._skip_count = SAMPLE_STRIDE - 1

    def _update_levels(self, medians: ReceiverLevels) -> None:
        ids, is_known = medians.ids, self._find_known(medians)
        is_replaced = self._find_replaced(medians)
        if self._is_setting_obsolete(medians):
            self.is_fixed = False
        excess = self._measure_excess(medians) or 0
        if 2 * is_known.sum() > len(ids):
            self._majority_excess = excess
        elif is_known.any():  # A minority's excess can be regional.
            excess = min(excess, max(self._majority_excess, 0))
        if excess <= -_MIN_FALL_DB * LEVEL_CODES_PER_DB and not self.is_fixed:
            previous = self._codes[ids[is_known]]
            lowered = medians.codes[is_known].clip(previous + _MAX_FALL_RATIO * excess, previous)
            self._store_codes(ids[is_known], lowered)
            excess = 0
        if not is_known.all():  # A new receiver hears what raises the others.
            kept = self._previous_rows[~np.isin(self._previous_rows["id"], ids[is_replaced])]
            self._previous_rows = np.concatenate([kept, self._create_rows(ids[is_replaced])])
            self._front_ends[ids] = medians.front_ends
            self._store_codes(ids[~is_known], medians.codes[~is_known] - excess)
        if is_replaced.any():  # A fixed level follows its receivers to their new unit.
            self._derive_level()

    def _measure_excess(self, levels: ReceiverLevels) -> int | None:
        """Return the median contributor's code minus its quiet level's, if that is known."""
        ids, codes = levels.ids.astype(np.intp), levels.codes
        is_known = self._front_ends.take(ids) == levels.front_ends
        if _represents_fleet(is_known):
            if not is_known.all():
                ids, codes = ids[is_known], codes[is_known]
            excesses = codes - self._codes.take(ids)
        elif (
            self.is_fixed
            and self.level_db is not None
            and len(codes)
            and not self._is_setting_obsolete(levels)
        ):
            excesses = codes - round(self.level_db * LEVEL_CODES_PER_DB)
        else:
            return None
        return _find_median_excess(codes, excesses)

    def _measure_previous_excess(self, levels: ReceiverLevels) -> int | None:
        """Like `_measure_excess`, for a frame from before its front ends were replaced."""
        rows = self._previous_rows
        _, indices, row_indices = np.intersect1d(levels.ids, rows["id"], return_indices=True)
        is_equal = levels.front_ends[indices] == rows["front_end"][row_indices]
        if is_equal.sum() < max(_MIN_KNOWN_FRACTION * len(levels.ids), 1):
            return None
        codes = levels.codes[indices[is_equal]]
        quiet_codes = rows["level"][row_indices[is_equal]].astype(np.int32) * _STORED_STEP
        return _find_median_excess(codes, codes - quiet_codes)

    def _find_known(self, levels: ReceiverLevels) -> NDArray[np.bool_]:
        return np.asarray(self._front_ends.take(levels.ids) == levels.front_ends)

    def _find_replaced(self, levels: ReceiverLevels) -> NDArray[np.bool_]:
        """Flag the receivers whose quiet level is that of another matrix or calibration."""
        front_ends = self._front_ends.take(levels.ids)
        return np.asarray((front_ends != levels.front_ends) & (front_ends != _UNKNOWN))

    def _is_setting_obsolete(self, levels: ReceiverLevels) -> bool:
        """Return whether the fleet may have changed its unit since the level was fixed."""
        is_known, is_replaced = self._find_known(levels), self._find_replaced(levels)
        return _represents_fleet(is_replaced) and not _represents_fleet(is_known)

    def _list_ids(self) -> NDArray[np.intp]:
        return np.flatnonzero(self._front_ends != _UNKNOWN)

    def _store_codes(self, ids: NDArray[np.integer], codes: NDArray[np.integer]) -> None:
        self._codes[ids] = (codes // _STORED_STEP).clip(-(2**15), 2**15 - 1) * _STORED_STEP
        self._note_change()

    def _note_change(self) -> None:
        self.has_changed = True
        if not self.is_fixed:
            self._derive_level()

    def _derive_level(self) -> None:
        codes = self._codes[self._list_ids()]
        self.level_db = round(_find_median(codes) / LEVEL_CODES_PER_DB, 1) if len(codes) else None


def _represents_fleet(is_known: NDArray[np.bool_]) -> bool:
    return int(np.count_nonzero(is_known)) >= max(_MIN_KNOWN_FRACTION * len(is_known), 1)


def _find_median_excess(codes: NDArray[np.int32], excesses: NDArray[np.integer]) -> int:
    # An exact fit leaves nothing unexplained. Its level follows the listed channels' power.
    return _find_median(np.where(codes & 1, np.minimum(excesses, 0), excesses))


def _find_median(values: NDArray[np.integer]) -> int:
    """Return the lower median, which more than half of the `values` reach."""
    return int(np.partition(values, rank := (len(values) - 1) // 2)[rank])


def _compute_medians(samples: list[ReceiverLevels]) -> ReceiverLevels:
    """Return the median level of each front end that is in most of the `samples`."""
    ids, front_ends, codes = (
        np.concatenate(field, dtype=np.int64) for field in zip(*samples, strict=True)
    )
    offset = 1 << _CODE_BITS - 1
    keys = np.sort((ids << 16 | front_ends) << _CODE_BITS | codes + offset)
    groups, starts, counts = np.unique(keys >> _CODE_BITS, return_index=True, return_counts=True)
    is_frequent = 2 * counts > len(samples)
    groups, medians = groups[is_frequent], keys[(starts + counts // 2)[is_frequent]]
    codes = medians % (1 << _CODE_BITS) - offset
    return ReceiverLevels(
        (groups >> 16).astype(np.uint16), groups.astype(np.uint16), codes.astype(np.int32)
    )
