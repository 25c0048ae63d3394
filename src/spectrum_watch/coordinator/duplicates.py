"""Which receivers have the same matrix, now or at an earlier frame. No I/O."""

from spectrum_watch.coordinator.similarity import SimilarityIndex
from spectrum_watch.protocol.fusion import FingerprintRanges
from spectrum_watch.protocol.records import FRAME_LIMIT


class MatrixHistory:
    def __init__(self) -> None:
        self._index = SimilarityIndex()
        self._changed: dict[int, tuple[bytes, FingerprintRanges]] = {}
        """The current and previous fingerprints of each receiver that has both."""

    def set_fingerprints(
        self, receiver_id: int, current: bytes, previous: FingerprintRanges
    ) -> None:
        self._index.add_fingerprint(receiver_id, current)
        if previous:
            self._changed[receiver_id] = current, previous
        else:
            self._changed.pop(receiver_id, None)

    def find_duplicates(self, receivers: int, frame: int = FRAME_LIMIT) -> int:
        """Return the members of `receivers` with the matrix of a lower id at `frame`, or now."""
        for receiver_id, (current, previous) in self._changed.items():
            matches = (fingerprint for start, end, fingerprint in previous if start <= frame < end)
            self._index.add_fingerprint(receiver_id, next(matches, current))
        return self._index.find_duplicates(receivers)
