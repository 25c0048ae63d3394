"""Finds receivers with nearly the same matrix, whose terms would break the null law."""

import math

import numpy as np

from spectrum_watch.configuration import MAX_RECEIVER_COUNT
from spectrum_watch.protocol.bitmaps import decode_bitmap
from spectrum_watch.recovery.matrix import MAX_FINGERPRINT_BYTES

MIN_DEVIATION_COUNT = 8
"""The distance of independent fingerprints is binomial. It is this many standard deviations from
its mean with probability 1e-15 per pair, or 1e-7 in a fleet of 10,000."""


class SimilarityIndex:
    """Compares each new fingerprint with the known ones, and keeps the similar pairs."""

    def __init__(self) -> None:
        self._fingerprints: dict[int, bytes] = {}
        self._words = np.zeros((MAX_FINGERPRINT_BYTES // 8, MAX_RECEIVER_COUNT), np.uint64)
        self._known = 0
        self._matches: dict[int, int] = {}
        """By receiver: the similar receivers that were added before it, if there are any."""

    def add_fingerprint(self, receiver_id: int, fingerprint: bytes) -> None:
        """Add or replace a receiver's result of `compute_fingerprint`."""
        if self._fingerprints.get(receiver_id) == fingerprint:
            return
        bit = 1 << receiver_id
        if self._known & bit:
            self._matches.pop(receiver_id, None)
            self._matches = {key: item & ~bit for key, item in self._matches.items() if item != bit}
        self._fingerprints[receiver_id] = fingerprint
        self._known |= bit
        fingerprint = fingerprint[:MAX_FINGERPRINT_BYTES]
        words = np.frombuffer(fingerprint.ljust(MAX_FINGERPRINT_BYTES, b"\0"), np.uint64)
        self._words[:, receiver_id] = words
        differences = self._words[:, : self._known.bit_length()] ^ words[:, None]
        distances = np.bitwise_count(differences).sum(axis=0, dtype=np.int16)
        bit_count = 8 * len(fingerprint)
        # Both tails count: a negated matrix gives the same terms.
        limit = int(MIN_DEVIATION_COUNT * math.sqrt(bit_count) / 2)
        is_similar = np.abs(distances - bit_count // 2) > limit
        similar = decode_bitmap(np.packbits(is_similar, bitorder="little").tobytes())
        if matches := similar & self._known & ~bit:
            self._matches[receiver_id] = matches

    def find_duplicates(self, receivers: int) -> int:
        """Return the members of `receivers` that are similar to a member with a lower id."""
        duplicates = 0
        for receiver_id, matches in self._matches.items():
            if receivers & (bit := 1 << receiver_id):
                duplicates |= matches & receivers & -bit
                if matches & receivers & bit - 1:
                    duplicates |= bit
        return duplicates
