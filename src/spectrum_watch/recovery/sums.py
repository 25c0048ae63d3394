"""Integer sums of receivers' answers to one query.

Integer addition is associative, so a total does not depend on arrival order or on the shape of the
aggregation tree. A sum carries the bitmap of its contributors, and only disjoint sums merge.

An encoded sum is its moments as uint64. If the query has scans, one byte follows with the size of a
vote (1, 2 or 4 bytes), and then either every vote or, if that is shorter, the indices of the
non-zero votes and their values. All integers are little-endian.
"""

from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.errors import ProtocolError
from spectrum_watch.recovery.kernels.sums import AnswerFormat, add_answers
from spectrum_watch.recovery.query import (
    MAX_COARSE_CODE,
    MAX_PRECISE_CODE,
    MAX_WEIGHT,
    Layout,
    Query,
    decode_query,
)
from spectrum_watch.recovery.statistics import Shape

_MOMENT_TYPE = np.dtype("<u8")
_UNSIGNED_TYPES = {size: np.dtype(f"<u{size}") for size in (1, 2, 4)}
_NO_VOTES = np.zeros(0, np.uint32)


@dataclass(slots=True, eq=False)
class ScoreSum:
    """The sum of some receivers' answers. No method modifies it."""

    contributors: int
    """Bit i is set if receiver i's answer is included."""
    moments: NDArray[np.uint64]
    """The sums of: each coarse code squared; each coarse code to the fourth power; each level
    code; each precise code squared."""
    votes: NDArray[np.uint32]
    """The summed proposal weights of each channel, for one scan after another."""

    def merge(self, other: "ScoreSum") -> "ScoreSum":
        """Return the sum over both sets of contributors, which must be disjoint."""
        if overlap := self.contributors & other.contributors:
            raise ProtocolError(f"receiver {overlap.bit_length() - 1} is in both merged sums")
        return ScoreSum(
            self.contributors | other.contributors,
            self.moments + other.moments,
            self.votes + other.votes if len(self.votes) else _NO_VOTES,
        )

    def encode(self) -> bytes:
        """Return the moments and votes. The caller transmits `contributors` beside them."""
        votes = self.votes
        if not len(votes):
            return self.moments.tobytes()
        peak = int(votes[votes.argmax()])
        size = 1 if peak < 1 << 8 else 2 if peak < 1 << 16 else 4
        head = self.moments.tobytes() + bytes([size])
        index_type = _get_index_type(len(votes))
        if np.count_nonzero(votes) * (index_type.itemsize + size) < len(votes) * size:
            indices = (votes != 0).nonzero()[0]
            head += indices.astype(index_type).tobytes()
            votes = votes[indices]
        return head + votes.astype(_UNSIGNED_TYPES[size]).tobytes()


def decode_sum(shape: Shape, query: Query, contributors: int, data: bytes) -> ScoreSum:
    """Invert `ScoreSum.encode`, refusing values that `contributors` could not have produced."""
    if contributors <= 0:
        raise ProtocolError("a sum has no contributors")
    contributor_count = contributors.bit_count()
    limits = _compute_limits(query.layout)
    vote_count = query.layout.scan_count * shape.channel_count
    if len(data) < limits.nbytes or (len(data) > limits.nbytes) != (vote_count > 0):
        raise ProtocolError(
            f"a sum has {len(data)} bytes; its query has {limits.nbytes} bytes of moments and "
            f"{vote_count} votes"
        )
    moments = np.frombuffer(data, _MOMENT_TYPE, len(limits))
    votes = _decode_votes(data, limits.nbytes, vote_count) if vote_count else _NO_VOTES
    has_wide_votes = vote_count and data[limits.nbytes] > 1  # One byte cannot exceed MAX_WEIGHT.
    if np.count_nonzero(moments > limits * contributor_count) or (
        has_wide_votes and int(votes[votes.argmax()]) > MAX_WEIGHT * contributor_count
    ):
        raise ProtocolError(f"a sum exceeds the maximum for {contributor_count} contributors")
    return ScoreSum(contributors, moments, votes)


def sum_payloads(
    shape: Shape, query: bytes, answers: dict[int, bytes]
) -> tuple[ScoreSum | None, list[int]]:
    """Sum the answers to one encoded query, given by receiver id.

    Returns the sum of the well-formed answers, if any, and the receiver ids of the others.
    """
    answer_format, moment_count, scan_count = _describe_answer(query)
    moments = np.zeros(moment_count, np.uint64)
    votes = np.zeros((scan_count, shape.channel_count), np.uint32)
    sizes = np.fromiter(map(len, answers.values()), np.int64, len(answers))
    malformed = []
    if add_answers(answer_format, b"".join(answers.values()), sizes, moments, votes):
        malformed = [receiver for receiver, size in zip(answers, sizes, strict=True) if size < 0]
    contributors = 0
    for receiver in (*answers, *malformed):
        contributors ^= 1 << receiver
    return ScoreSum(contributors, moments, votes.ravel()) if contributors else None, malformed


def _get_index_type(vote_count: int) -> np.dtype[np.unsignedinteger]:
    return _UNSIGNED_TYPES[2 if vote_count <= 1 << 16 else 4]


def _decode_votes(data: bytes, offset: int, vote_count: int) -> NDArray[np.uint32]:
    size, offset = data[offset], offset + 1
    if size not in _UNSIGNED_TYPES:
        raise ProtocolError(f"a sum's votes have {size} bytes each, not 1, 2 or 4")
    if len(data) - offset == size * vote_count:
        return np.frombuffer(data, _UNSIGNED_TYPES[size], vote_count, offset).astype(np.uint32)
    index_type = _get_index_type(vote_count)
    count, remainder = divmod(len(data) - offset, index_type.itemsize + size)
    indices = np.frombuffer(data, index_type, count, offset).astype(np.intp)
    if remainder or (count and indices[indices.argmax()] >= vote_count):
        raise ProtocolError(f"{len(data) - offset} bytes of a sum do not encode {vote_count} votes")
    votes = np.zeros(vote_count, np.uint32)
    votes[indices] = np.frombuffer(data, _UNSIGNED_TYPES[size], count, len(data) - count * size)
    return votes


@lru_cache(maxsize=256)
def _describe_answer(query: bytes) -> tuple[AnswerFormat, int, int]:
    """Return the format of the answers to `query`, their moment count and their scan count."""
    decoded = decode_query(query)
    coarse_count, level_count, precise_count, scan_count = decoded.layout
    answer_format = coarse_count, level_count, precise_count, decoded.rice_bits
    return answer_format, 2 * coarse_count + level_count + precise_count, scan_count


@lru_cache(maxsize=512)
def _compute_limits(layout: Layout) -> NDArray[np.uint64]:
    """Return the largest possible value of each moment, for one contributor."""
    maxima = [MAX_COARSE_CODE**2, MAX_COARSE_CODE**4, MAX_PRECISE_CODE, MAX_PRECISE_CODE**2]
    return np.array(maxima, np.uint64).repeat([layout.coarse_count, *layout[:3]])
