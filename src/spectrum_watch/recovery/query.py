"""The query that one iteration sends to every receiver, and the format of the answer.

A query is self-contained: a receiver needs only its measurement to answer. On the wire it is a
sequence of little-endian uint16: the seven header fields, the channels, then the pushes
(depth * 256 + draft index). A tick's queries are concatenated, as are the answers to them:

    uint16    residual level: (dB + LEVEL_OFFSET_DB) * LEVEL_CODES_PER_DB
    uint8     per channel: its term at the fitted state, left out of the fit if it is fitted
    uint16    per state of the tree, per draft channel outside that state: its term
    bits      if proposal_threshold > 0, per proposal in ascending channel order: the gap to the
              previous proposal as a Rice code, then weight - MIN_WEIGHT in unary. A gap that
              reaches N ends the list. Least significant bit first, zero-padded to a byte.

A term t in [0, M] has the code round(sqrt(t / M) * maximum code). The square root gives small terms
the finest steps, and leaves no code that is out of range.
"""

import struct
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

from spectrum_watch.errors import ProtocolError

MAX_QUERY_COUNT = 60
MAX_QUERY_CHANNEL_COUNT = 512
MAX_DRAFT_COUNT = 64
MAX_PUSH_COUNT = 255
MAX_RICE_BITS = 14
HEADER_FIELD_COUNT = 7

MAX_COARSE_CODE = 255
MAX_PRECISE_CODE = 65535
LEVEL_OFFSET_DB = 1100
LEVEL_CODES_PER_DB = 32
THRESHOLD_CODES_PER_TERM = 256
MIN_WEIGHT = 2
MAX_WEIGHT = 24

_HEADER = struct.Struct(f"<{HEADER_FIELD_COUNT}H")


@dataclass(frozen=True)
class Query:
    """What to fit, which terms to return and how many channels to propose.

    `channels` is the base, then the draft, then the shortlist.
    """

    channels: tuple[int, ...] = ()
    base_count: int = 0
    """The base is fitted in every state."""
    draft_count: int = 0
    """The draft holds the channels whose order of selection matters."""
    fitted_count: int = 0
    """The fitted state is the first `fitted_count` channels: the base and a prefix of the draft."""
    pushes: tuple[tuple[int, int], ...] = ()
    """The tree of states in depth-first order. The root is the base. Each (depth, draft index)
    keeps the first `depth` draft channels of the previous state and adds one."""
    proposal_threshold: int = 0
    """The smallest term to propose, times THRESHOLD_CODES_PER_TERM; 0 requests no proposals.
    A proposal's weight is floor(MIN_WEIGHT * term / threshold), at most MAX_WEIGHT."""
    rice_bits: int = 0

    @cached_property
    def precise_term_count(self) -> int:
        return self.draft_count + sum(self.draft_count - depth - 1 for depth, _ in self.pushes)

    @cached_property
    def encoded(self) -> bytes:
        fields = (
            len(self.channels),
            self.base_count,
            self.draft_count,
            self.fitted_count,
            len(self.pushes),
            self.proposal_threshold,
            self.rice_bits,
            *self.channels,
            *[depth << 8 | index for depth, index in self.pushes],
        )
        return struct.pack(f"<{len(fields)}H", *fields)


def encode_queries(queries: Sequence[Query]) -> bytes:
    """Return the wire form of one tick's queries."""
    if len(queries) > MAX_QUERY_COUNT:
        raise ValueError(f"{len(queries)} queries exceed MAX_QUERY_COUNT ({MAX_QUERY_COUNT})")
    return b"".join([query.encoded for query in queries])


def decode_queries(data: bytes) -> list[Query]:
    """Invert `encode_queries`. Checks the sizes; a receiver checks the indices that it uses."""
    queries: list[Query] = []
    offset = 0
    while offset < len(data):
        try:
            header = _HEADER.unpack_from(data, offset)
            channel_count, base_count, draft_count, fitted_count, push_count, *proposal = header
            body = struct.unpack_from(
                f"<{channel_count + push_count}H", data, offset + _HEADER.size
            )
        except struct.error as error:
            raise ProtocolError(f"query {len(queries)} is truncated") from error
        pushes = tuple([divmod(push, 256) for push in body[channel_count:]])
        query = Query(
            body[:channel_count], base_count, draft_count, fitted_count, pushes, *proposal
        )
        if (
            len(queries) == MAX_QUERY_COUNT
            or channel_count > MAX_QUERY_CHANNEL_COUNT
            or draft_count > MAX_DRAFT_COUNT
            or push_count > MAX_PUSH_COUNT
            or query.rice_bits > MAX_RICE_BITS
            or any(depth >= draft_count for depth, _ in pushes)
        ):
            raise ProtocolError(f"query {len(queries)} exceeds a size limit")
        queries.append(query)
        offset += _HEADER.size + 2 * len(body)
    return queries
