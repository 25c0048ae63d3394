"""Integer sums of receivers' answers to one query.

Integer addition is associative, so a total does not depend on arrival order or on the shape of the
aggregation tree. A sum carries the bitmap of its contributors, and only disjoint sums merge.

An encoded sum is its `levels`, and its moments as little-endian uint64. Any votes follow: a
byte that is 1 if they are dense, and then the low byte of every vote if so. The rest is pairs of
bytes, each of which advances the index and adds to that vote: in units of 256 if dense, else of 1.
"""

from dataclasses import dataclass
from functools import lru_cache
from itertools import chain

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.errors import ProtocolError
from spectrum_watch.recovery.covariance.query import AnyQuery, decode_any_query
from spectrum_watch.recovery.kernels.sum_coding import MALFORMED, add_encoded_sum, encode_votes
from spectrum_watch.recovery.kernels.sums import AnswerFormat, add_answers, measure_query
from spectrum_watch.recovery.query import (
    MAX_COARSE_CODE,
    MAX_LEVEL_CODE,
    MAX_PRECISE_CODE,
    MAX_WEIGHT,
    Layout,
)
from spectrum_watch.recovery.statistics import MAX_CHANNEL_COUNT, Shape


@dataclass(slots=True, eq=False)
class ScoreSum:
    """The sum of some receivers' answers. No method modifies it."""

    contributors: int
    """Bit i is set if receiver i's answer is included."""
    moments: NDArray[np.uint64]
    """The sums of: each coarse code squared; each coarse code to the fourth power; each level
    code; each precise code squared; each scan's squared weights."""
    votes: NDArray[np.uint32]
    """The summed proposal weights of each channel, for one scan after another."""
    levels: bytes
    """A row of little-endian uint16 per contributor, in any order: its id, then its answer's 16-bit
    codes. Receivers differ in noise and unit, which a sum of levels would hide."""

    def merge(self, other: "ScoreSum") -> "ScoreSum":
        """Return the sum over both sets of contributors, which must be disjoint."""
        contributors = _join_contributors(self.contributors, other.contributors)
        moments, votes = self.moments + other.moments, self.votes + other.votes
        return ScoreSum(contributors, moments, votes, self.levels + other.levels)

    def encode(self) -> bytes:
        """Return all but `contributors`, which the caller transmits beside the result."""
        votes = encode_votes(self.votes).tobytes() if len(self.votes) else b""
        return b"".join([self.levels, self.moments.tobytes(), votes])


def decode_sum(
    shape: Shape, query: AnyQuery, contributors: int, data: bytes, base: ScoreSum | None = None
) -> ScoreSum:
    """Invert `ScoreSum.encode`, refusing values that `contributors` could not have produced.

    With `base`, return its merge with the decoded sum.
    """
    if contributors <= 0:
        raise ProtocolError("a sum has no contributors")
    count, limits = contributors.bit_count(), _compute_limits(query.layout)
    levels_size = 2 * count * (1 + query.layout.level_count)
    levels, data = data[:levels_size], data[levels_size:]
    if base:
        levels = base.levels + levels
        contributors = _join_contributors(base.contributors, contributors)
        moments, votes = base.moments.copy(), base.votes.copy()
    else:
        moments = np.zeros(len(limits), np.uint64)
        votes = np.zeros(query.layout.scan_count * shape.channel_count, np.uint32)
    if error := add_encoded_sum(data, count, limits, MAX_WEIGHT, moments, votes):
        raise ProtocolError(
            f"{len(data)} bytes of a sum do not encode {len(limits)} moments and {len(votes)} votes"
            if error == MALFORMED
            else f"a sum exceeds the maximum for {count} contributors"
        )
    return ScoreSum(contributors, moments, votes, levels)


def sum_payloads(
    shape: Shape, query: bytes, answers: dict[int, bytes]
) -> tuple[ScoreSum | None, list[int]]:
    """Sum the answers to one encoded query, given by receiver id.

    Returns the sum of the well-formed answers, if any, and the receiver ids of the others.
    """
    answer_format, moment_count, scan_count = describe_answer(query)
    moments = np.zeros(moment_count, np.uint64)
    votes = np.zeros((scan_count, shape.channel_count), np.uint32)
    senders = np.fromiter(chain(answers, map(len, answers.values())), np.int64, 2 * len(answers))
    bitmap = bytearray(max(answers, default=0) // 8 + 1)
    levels = bytearray(2 * (1 + answer_format[1]) * len(answers))
    payloads = b"".join(answers.values())
    size = add_answers(answer_format, payloads, senders, moments, votes, bitmap, levels)
    contributors = int.from_bytes(bitmap, "little")
    malformed = [key for key in answers if not contributors >> key & 1] if levels[size:] else []
    total = ScoreSum(contributors, moments, votes.ravel(), bytes(levels[:size]))
    return total if contributors else None, malformed


@lru_cache(maxsize=256)
def describe_answer(query: bytes) -> tuple[AnswerFormat, int, int]:
    """Return the format of the answers to `query`, their moment count and their scan count.

    Raise as `decode_any_query` does, which takes twenty times as long.
    """
    answer_format, scan_count = measure_query(query)
    if scan_count < 0:  # A covariance query, or a malformed one.
        decoded = decode_any_query(query)
        coarse_count, level_count, precise_count, scan_count = decoded.layout
        answer_format = coarse_count, level_count, precise_count, decoded.rice_bits
    return answer_format, answer_format[0] + sum(answer_format[:3]) + scan_count, scan_count


def _join_contributors(first: int, second: int) -> int:
    if overlap := first & second:
        raise ProtocolError(f"receiver {overlap.bit_length() - 1} is in both merged sums")
    return first | second


@lru_cache(maxsize=512)
def _compute_limits(layout: Layout) -> NDArray[np.uint64]:
    """Return the largest possible value of each moment, for one contributor."""
    maxima = [MAX_COARSE_CODE**2, MAX_COARSE_CODE**4, MAX_LEVEL_CODE, MAX_PRECISE_CODE**2]
    maxima.append(MAX_CHANNEL_COUNT * MAX_WEIGHT**2)
    return np.array(maxima, np.uint64).repeat([layout.coarse_count, *layout])
