"""Integer sums of receivers' answers to one query.

Integer addition is associative, so a total does not depend on arrival order or on the shape of the
aggregation tree. A sum carries the bitmap of its contributors, and only disjoint sums merge.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.errors import ProtocolError
from spectrum_watch.recovery.kernels.sums import add_answers
from spectrum_watch.recovery.query import (
    MAX_COARSE_CODE,
    MAX_PRECISE_CODE,
    MAX_WEIGHT,
    Query,
    decode_queries,
)
from spectrum_watch.recovery.statistics import Shape

_MOMENT_TYPE = np.dtype("<u8")
_NARROW_VOTE_TYPE = np.dtype("<u2")
_WIDE_VOTE_TYPE = np.dtype("<u4")


@dataclass(slots=True, eq=False)
class ScoreSum:
    """The sum of some receivers' answers. No method modifies it."""

    contributors: int
    """Bit i is set if receiver i's answer is included."""
    moments: NDArray[np.uint64]
    """The sums of: the level code; each coarse code squared; each coarse code to the fourth
    power; each precise code squared."""
    votes: NDArray[np.uint32]
    """The summed proposal weights of each channel. Empty if the query requested no proposals."""

    def merge(self, other: "ScoreSum") -> "ScoreSum":
        """Return the sum over both sets of contributors, which must be disjoint."""
        if overlap := self.contributors & other.contributors:
            raise ProtocolError(f"receiver {overlap.bit_length() - 1} is in both merged sums")
        return ScoreSum(
            self.contributors | other.contributors,
            self.moments + other.moments,
            self.votes + other.votes,
        )

    def encode(self) -> bytes:
        """Return the moments and votes. The caller transmits `contributors` beside them."""
        vote_type = _get_vote_type(self.contributors.bit_count())
        return self.moments.tobytes() + self.votes.astype(vote_type).tobytes()


def decode_sum(shape: Shape, query: Query, contributors: int, data: bytes) -> ScoreSum:
    """Invert `ScoreSum.encode`, refusing values that `contributors` could not have produced."""
    if contributors <= 0:
        raise ProtocolError("a sum has no contributors")
    contributor_count = contributors.bit_count()
    limits = _compute_limits(len(query.channels), query.precise_term_count, contributor_count)
    vote_type = _get_vote_type(contributor_count)
    vote_count = shape.channel_count if query.proposal_threshold else 0
    expected_size = limits.nbytes + vote_count * vote_type.itemsize
    if len(data) != expected_size:
        raise ProtocolError(f"a sum has {len(data)} bytes; its query requires {expected_size}")
    moments = np.frombuffer(data, _MOMENT_TYPE, len(limits))
    votes = np.frombuffer(data, vote_type, vote_count, limits.nbytes)
    if np.count_nonzero(moments > limits) or (
        vote_count and int(votes[votes.argmax()]) > MAX_WEIGHT * contributor_count
    ):
        raise ProtocolError(f"a sum exceeds the maximum for {contributor_count} contributors")
    return ScoreSum(contributors, moments, votes.astype(np.uint32))


def sum_payloads(
    shape: Shape, query: bytes, answers: dict[int, bytes]
) -> tuple[ScoreSum | None, list[int]]:
    """Sum the answers to one encoded query, given by receiver id.

    Returns the sum of the well-formed answers, if any, and the receiver ids of the others.
    """
    rows = [(receiver, 1, payload) for receiver, payload in answers.items()]
    sums, rejected = sum_answers(shape, query, rows)
    return sums.get(0), [rows[index][0] for index in rejected]


def sum_answers(
    shape: Shape, queries: bytes, answers: Sequence[tuple[int, int, bytes]]
) -> tuple[dict[int, ScoreSum], list[int]]:
    """Sum (receiver id, selection, payload) answers to one tick's queries.

    Returns the sums by query index, and the indices in `answers` that contributed nothing because
    they are malformed or repeat a receiver's answer to a query.
    """
    layout, moment_counts = _compute_layout(queries)
    selections = []
    answered: dict[int, int] = {}
    for receiver, selection, _ in answers:
        previous = answered.get(receiver, 0)
        if selection >> len(layout) or selection & previous:
            selection = -1
        else:
            answered[receiver] = previous | selection
        selections.append(selection)
    payloads = [answer[2] for answer in answers]
    moments = np.zeros((len(layout), max(moment_counts, default=0)), np.uint64)
    votes = np.zeros((len(layout), shape.channel_count), np.uint32)
    table = np.array([selections, list(map(len, payloads))], np.int64)
    add_answers(layout, b"".join(payloads), table, moments, votes)

    rejected = []
    receivers_by_selection: dict[int, int] = {}
    for index, selection in enumerate(table[0].tolist()):
        if selection < 0:
            rejected.append(index)
        else:
            receivers = receivers_by_selection.get(selection, 0)
            receivers_by_selection[selection] = receivers | 1 << answers[index][0]
    sums = {}
    for index, moment_count in enumerate(moment_counts):
        contributors = 0
        for selection, receivers in receivers_by_selection.items():
            if selection >> index & 1:
                contributors |= receivers
        if contributors:
            query_votes = votes[index] if layout[index, 2] >= 0 else votes[index, :0]
            sums[index] = ScoreSum(contributors, moments[index, :moment_count], query_votes)
    return sums, rejected


def _get_vote_type(contributor_count: int) -> np.dtype[np.unsignedinteger]:
    return _NARROW_VOTE_TYPE if MAX_WEIGHT * contributor_count < 1 << 16 else _WIDE_VOTE_TYPE


@lru_cache(maxsize=64)
def _compute_layout(queries: bytes) -> tuple[NDArray[np.int64], list[int]]:
    """Return the `layout` argument of `add_answers`, and each query's moment count."""
    rows = [
        (
            len(query.channels),
            query.precise_term_count,
            query.rice_bits if query.proposal_threshold else -1,
        )
        for query in decode_queries(queries)
    ]
    moment_counts = [
        1 + 2 * coarse_count + precise_count for coarse_count, precise_count, _ in rows
    ]
    return np.array(rows, np.int64).reshape(-1, 3), moment_counts


@lru_cache(maxsize=1024)
def _compute_limits(
    coarse_count: int, precise_count: int, contributor_count: int
) -> NDArray[np.uint64]:
    """Return the largest possible value of each moment."""
    maxima = [MAX_PRECISE_CODE, MAX_COARSE_CODE**2, MAX_COARSE_CODE**4, MAX_PRECISE_CODE**2]
    limits = np.array([maximum * contributor_count for maximum in maxima], np.uint64)
    return limits.repeat([1, coarse_count, coarse_count, precise_count])
