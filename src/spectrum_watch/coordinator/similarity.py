"""Finds receivers with nearly the same matrix, whose terms would break the null law."""

import math

import numpy as np

from spectrum_watch.configuration import MAX_RECEIVER_COUNT
from spectrum_watch.protocol.bitmap_arrays import pack_ids
from spectrum_watch.recovery.matrix import ENTRY_HASH_BYTES, GEOMETRY_HASH_BYTES

MIN_DEVIATION_COUNT = 8
"""The distance of independent entry hashes is nearly normal. It is this many standard deviations
from its mean with probability 1e-15 per pair, or 1e-7 in a fleet of 10,000."""
MAX_GEOMETRY_DISTANCE = 40
"""In bits. Independent geometry hashes differ in 128, with a standard deviation of 8."""

_HASH_BYTES = ENTRY_HASH_BYTES + GEOMETRY_HASH_BYTES


class SimilarityIndex:
    """Compares each new fingerprint with the known ones, and keeps the similar pairs."""

    def __init__(self) -> None:
        self._fingerprints: dict[int, bytes] = {}
        self._words = np.zeros((_HASH_BYTES // 8, MAX_RECEIVER_COUNT), np.uint64)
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
        words = np.frombuffer(hashes[:_HASH_BYTES].ljust(_HASH_BYTES, b"\0"), np.uint64)
        self._words[:, column], self._ids[column] = words, receiver_id
        differences = self._words[:, : len(self._columns)] ^ words[:, None]
        counts = np.bitwise_count(differences)
        entry_distances = counts[: ENTRY_HASH_BYTES // 8].sum(axis=0, dtype=np.int16)
        # Both tails count: a negated matrix gives the same terms.
        deviations = np.abs(entry_distances - 4 * ENTRY_HASH_BYTES)
        is_similar = deviations > _compute_max_deviation(channel_count)
        if len(hashes) == _HASH_BYTES:
            distances = counts[ENTRY_HASH_BYTES // 8 :].sum(axis=0, dtype=np.int16)
            is_similar |= distances <= MAX_GEOMETRY_DISTANCE
        is_similar[column] = False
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


def _compute_max_deviation(channel_count: int) -> float:
    """Return the most bits by which independent entry hashes' distance differs from its mean.

    Small matrices are correlated by chance. That is taken to have a variance of 1 / (4 N), between
    the 1 / (M N) of independent entries and the 1 / N of a circulant matrix.
    """
    bit_count = 8 * ENTRY_HASH_BYTES
    variance = bit_count / 4 + (bit_count / math.pi) ** 2 / (4 * max(channel_count, 1))
    return MIN_DEVIATION_COUNT * math.sqrt(variance)
