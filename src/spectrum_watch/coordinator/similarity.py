"""Finds receivers with nearly the same matrix, whose terms would break the null law."""

import math

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.configuration import MAX_RECEIVER_COUNT
from spectrum_watch.protocol.bitmap_arrays import pack_ids
from spectrum_watch.recovery.kernels.algebra import Flags, compile_entry_point
from spectrum_watch.recovery.kernels.simd import count_bits
from spectrum_watch.recovery.matrix import ENTRY_HASH_BYTES, GEOMETRY_HASH_BYTES

MIN_DEVIATION_COUNT = 8
"""The distance of independent entry hashes is nearly normal. It is this many standard deviations
from its mean with probability 1e-15 per pair, or 1e-7 in a fleet of 10,000."""
MAX_GEOMETRY_DISTANCE = 40
"""In bits. Independent geometry hashes differ in 128, with a standard deviation of 8."""

_HASH_BYTES = ENTRY_HASH_BYTES + GEOMETRY_HASH_BYTES
_WORD_COUNT, _ENTRY_WORD_COUNT = _HASH_BYTES // 8, ENTRY_HASH_BYTES // 8
_PADDING = 24
"""Rows whose length is a power of two would compete for one cache set."""


class SimilarityIndex:
    """Compares each new fingerprint with the known ones, and keeps the similar pairs."""

    def __init__(self) -> None:
        self._fingerprints: dict[int, bytes] = {}
        self._words = np.zeros((_WORD_COUNT, MAX_RECEIVER_COUNT + _PADDING), np.int64)
        self._ids = np.zeros(MAX_RECEIVER_COUNT, np.int64)
        self._columns: dict[int, int] = {}
        """Each receiver's index in both arrays. Without gaps, a new fleet takes half the time."""
        self._matches: dict[int, int] = {}
        """By receiver: the similar receivers that were added before it, if there are any."""

    def add_fingerprint(self, receiver_id: int, fingerprint: bytes) -> None:
        """Add or replace a receiver's result of `compute_fingerprint`."""
        if self._fingerprints.get(receiver_id) == fingerprint:
            return
        bit = 1 << receiver_id
        if receiver_id in self._columns:
            self._matches.pop(receiver_id, None)
            self._matches = {key: item & ~bit for key, item in self._matches.items() if item != bit}
        self._fingerprints[receiver_id] = fingerprint
        column = self._columns.setdefault(receiver_id, len(self._columns))
        hashes, channel_count = fingerprint[:-2], int.from_bytes(fingerprint[-2:], "little")
        words = np.frombuffer(hashes[:_HASH_BYTES].ljust(_HASH_BYTES, b"\0"), np.int64)
        self._words[:, column], self._ids[column] = words, receiver_id
        is_similar = np.empty(len(self._columns), np.bool_)
        max_distance = MAX_GEOMETRY_DISTANCE if len(hashes) == _HASH_BYTES else -1
        max_deviation = int(_compute_max_deviation(channel_count))
        _compare_hashes(self._words, column, max_deviation, max_distance, is_similar)
        if is_similar.any():
            self._matches[receiver_id] = pack_ids(self._ids[np.flatnonzero(is_similar)])

    def find_duplicates(self, receivers: int) -> int:
        """Return the members of `receivers` that are similar to a member with a lower id."""
        duplicates = 0
        for receiver_id, matches in self._matches.items():
            if receivers & (bit := 1 << receiver_id):
                duplicates |= matches & receivers & -bit
                if matches & receivers & bit - 1:
                    duplicates |= bit
        return duplicates


@compile_entry_point
def _compare_hashes(
    words: NDArray[np.int64], column: int, max_deviation: int, max_distance: int, is_similar: Flags
) -> None:
    """Set `is_similar` for the other columns of `words` that resemble `column`."""
    own = words[:, column].copy()
    for other in range(len(is_similar)):
        entry_distance = geometry_distance = 0
        for row in range(_ENTRY_WORD_COUNT):
            entry_distance += count_bits(words[row, other] ^ own[row])
        for row in range(_ENTRY_WORD_COUNT, _WORD_COUNT):
            geometry_distance += count_bits(words[row, other] ^ own[row])
        # Both tails count: a negated matrix gives the same terms.
        deviation = abs(entry_distance - 4 * ENTRY_HASH_BYTES)
        is_similar[other] = (deviation > max_deviation) | (geometry_distance <= max_distance)
    is_similar[column] = False


def compile_similarity_kernel() -> None:
    SimilarityIndex().add_fingerprint(0, b"")


def _compute_max_deviation(channel_count: int) -> float:
    """Return the most bits by which independent entry hashes' distance differs from its mean.

    Small matrices are correlated by chance. That is taken to have a variance of 1 / (4 N), between
    the 1 / (M N) of independent entries and the 1 / N of a circulant matrix.
    """
    bit_count = 8 * ENTRY_HASH_BYTES
    variance = bit_count / 4 + (bit_count / math.pi) ** 2 / (4 * max(channel_count, 1))
    return MIN_DEVIATION_COUNT * math.sqrt(variance)
