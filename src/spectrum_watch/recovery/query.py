"""The query that one iteration sends to every receiver, and the format of the answer.

A query is self-contained: a receiver needs only its measurement to answer. It lists candidate
channels and *states*. A state is a subset of the ordered candidates to fit, with the reports to
return from that fit. On the wire a query is a sequence of little-endian uint16: the six header
fields, the ordered and the unordered candidates, then each state's reports and member bitmap.

An answer holds the 8-bit, 16-bit and 24-bit codes, then the scans, each in the order of states:

    uint8     per ordered candidate: its term with only its predecessors fitted
    uint8     MEMBERS: each member's leave-one-out term. UNORDERED: each unordered candidate's term
    uint8     per ordered candidate: `sketch_count` sketches of its column (`coherence.py`)
    uint8     per ordered candidate: as many sketches of its correlations with the other candidates
    uint8     the dependence of the matrix's terms (`dependence.py`)
    uint8     how far an exact fit in a state can lower a term: sqrt(loss) * UNIT_LOSS_CODE
    uint16    MEMBERS: the residual level, (dB + LEVEL_OFFSET_DB) * LEVEL_CODES_PER_DB, rounded to
              an odd code if the fit is exact and otherwise to an even one
              With SENSITIVITY, a structured matrix instead describes its worst channel:
              MIN_SENSITIVITY_CODE + 128 * the loss in dB + 64 if its confirming terms are
              logarithmic + 32 if it has sub-bands + the largest possible term, up to 31
    uint16    the front end's code (`receiver_levels.py`)
    uint24    NON_MEMBERS: the term of each ordered candidate outside the state
    bits      SCAN, per proposal in ascending channel order: the gap to the previous proposal as a
              Rice code, then weight - MIN_WEIGHT in unary. A gap that reaches N ends the scan.
              Least significant bit first, zero-padded to a byte.

A term t in [0, M] has the code round(sqrt(t / M) * maximum code). The square root gives small terms
the finest steps, and leaves no code that is out of range.
"""

import struct
from dataclasses import dataclass, field, replace
from functools import cached_property, lru_cache
from typing import NamedTuple, Self

from spectrum_watch.errors import ProtocolError
from spectrum_watch.recovery.progress import Progress

MAX_ORDERED_COUNT = 255
MAX_UNORDERED_COUNT = 512
MAX_STATE_COUNT = 255
MAX_SCAN_COUNT = 32
MAX_SKETCH_COUNT = 8
MAX_TERM_BYTE_COUNT = 16384
MAX_RICE_BITS = 14
HEADER_FIELD_COUNT = 6
TRAILING_CODE_COUNT = 2
"""An answer's 8-bit codes after the sketches."""

REPORT_MEMBERS = 1
REPORT_NON_MEMBERS = 2
REPORT_UNORDERED = 4
REPORT_SCAN = 8
SCAN_WITHOUT_STEPS = 16
"""With REPORT_SCAN: propose from the state's own residual, without local pursuit steps."""
SCAN_OF_NOISE = 64
"""With REPORT_SCAN: scan the residual of pseudo-random noise instead of the measurement's."""
SCAN_STUDENTIZED = 128
"""With REPORT_SCAN: weights follow `kernels/audit.py`, and ignore the threshold."""
# The next two concern structured matrices (`kernels/structured.py`). Release 1.0.0 ignores them.
REPORT_SENSITIVITY = 256
"""With REPORT_MEMBERS: return the terms that confirm the members, and the worst channel instead
of the level. Such states come last, and repeat the members of earlier ones."""
REPORT_UNCORRECTED = 512
"""Return the terms and the scan of a matrix without structure."""

MAX_COARSE_CODE = 255
UNIT_LOSS_CODE = 15
"""A loss is at most M, so its code is at most 240."""
MAX_LEVEL_CODE = 65535
MAX_PRECISE_CODE = 2**24 - 1
"""As fine as the reference's float32 arithmetic. The squares of 65,536 codes sum within uint64."""
CANDIDATE_SKETCH_LIMIT = 4.0
"""The largest magnitude of a candidate sketch: 4 sigma with M candidates."""
LEVEL_OFFSET_DB = 1100
LEVEL_CODES_PER_DB = 32
MIN_SENSITIVITY_CODE = 0xF000
"""As a level, it would exceed the range of float32."""
MAX_LOSS_DB = 31
SUB_BAND_BIT, LOGARITHMIC_BIT, LOSS_UNIT = 32, 64, 128
THRESHOLD_CODES_PER_TERM = 256
MIN_WEIGHT = 2
MAX_WEIGHT = 255

_HEADER = struct.Struct(f"<{HEADER_FIELD_COUNT}H")


class State(NamedTuple):
    members: int
    """Bit i is set if ordered candidate i is fitted."""
    reports: int
    """A union of the REPORT_ flags."""


class Layout(NamedTuple):
    """The number of items in each part of an answer."""

    coarse_count: int
    level_count: int
    """Including the front end's code."""
    precise_count: int
    scan_count: int

    @property
    def term_byte_count(self) -> int:
        return self.coarse_count + 2 * self.level_count + 3 * self.precise_count


@dataclass(frozen=True)
class Query:
    """What to fit, which terms to return and how many channels to propose."""

    ordered_candidates: tuple[int, ...] = ()
    """The channels that SOMP may select, in the predicted order. Fewer than M."""
    unordered_candidates: tuple[int, ...] = ()
    """Channels that are measured only to rule them out."""
    states: tuple[State, ...] = ()
    """A receiver reuses the fit of the lowest members that a state shares with the previous one."""
    proposal_threshold: int = THRESHOLD_CODES_PER_TERM
    """The smallest term that a scan proposes, times THRESHOLD_CODES_PER_TERM. A proposal's weight
    is floor(MIN_WEIGHT * term / threshold), at most MAX_WEIGHT."""
    rice_bits: int = 0
    sketch_count: int = 1
    start: Progress | None = field(default=None, compare=False)
    """The verifier's result for the earlier iterations. Its channels are the first candidates.
    Not encoded, like those below."""
    is_elimination: bool = field(default=False, compare=False)
    """See `elimination.py`."""
    is_audit: bool = field(default=False, compare=False)
    """It serves only the crowding test. See `assessment.py`."""
    is_narrow: bool = field(default=False, compare=False)
    """Its scans propose too few channels for the crowding test."""

    @property
    def reports_sensitivity(self) -> bool:
        return bool(self.states and self.states[-1].reports & REPORT_SENSITIVITY)

    def add_sensitivity_states(self) -> Self:
        """Return the query with a REPORT_SENSITIVITY state for each possible result."""
        results = [state.members for state in self.states if state.reports & REPORT_MEMBERS]
        added = [State(members, REPORT_MEMBERS | REPORT_SENSITIVITY) for members in results]
        return replace(self, states=(*self.states, *added))

    def find_sensitivity_state(self, state_index: int) -> int | None:
        """Return the index of the one that repeats state `state_index`."""
        state = State(self.states[state_index].members, REPORT_MEMBERS | REPORT_SENSITIVITY)
        return self.states.index(state) if state in self.states else None

    @cached_property
    def layout(self) -> Layout:
        ordered_count = len(self.ordered_candidates)
        coarse_count = ordered_count * (1 + 2 * self.sketch_count) + TRAILING_CODE_COUNT
        level_count, precise_count, scan_count = 1, 0, 0
        for members, reports in self.states:
            if reports & REPORT_MEMBERS:
                coarse_count += members.bit_count()
                level_count += 1
            if reports & REPORT_NON_MEMBERS:
                precise_count += ordered_count - members.bit_count()
            if reports & REPORT_UNORDERED:
                coarse_count += len(self.unordered_candidates)
            if reports & REPORT_SCAN:
                scan_count += 1
        return Layout(coarse_count, level_count, precise_count, scan_count)

    @cached_property
    def encoded(self) -> bytes:
        ordered, unordered = self.ordered_candidates, self.unordered_candidates
        counts = len(ordered), len(unordered), len(self.states)
        options = self.proposal_threshold, self.rice_bits, self.sketch_count
        fields = (*counts, *options, *ordered, *unordered)
        size = _get_state_size(len(ordered))
        states = [(bits << 16 | reports).to_bytes(size, "little") for bits, reports in self.states]
        return struct.pack(f"<{len(fields)}H", *fields) + b"".join(states)


@lru_cache(maxsize=256)
def decode_query(data: bytes) -> Query:
    """Invert `Query.encoded`. Checks the sizes; a receiver checks the indices that it uses."""
    if len(data) < _HEADER.size:
        raise ProtocolError(f"a query of {len(data)} bytes has no header")
    ordered_count, unordered_count, state_count, *options = _HEADER.unpack_from(data)
    offset = _HEADER.size + 2 * (ordered_count + unordered_count)
    size = _get_state_size(ordered_count)
    if len(data) != offset + size * state_count:
        raise ProtocolError(f"a query has {len(data)} bytes, not {offset + size * state_count}")
    channels = struct.unpack_from(f"<{ordered_count + unordered_count}H", data, _HEADER.size)
    states = [
        State(int.from_bytes(bitmap, "little"), reports)
        for reports, bitmap in struct.iter_unpack(f"<H{size - 2}s", data[offset:])
    ]
    query = Query(channels[:ordered_count], channels[ordered_count:], tuple(states), *options)
    if not _is_within_limits(query):
        raise ProtocolError(f"a query exceeds a size limit: {query.layout}")
    return query


def _get_state_size(ordered_count: int) -> int:
    return 2 + 2 * -(-ordered_count // 16)


def _is_within_limits(query: Query) -> bool:
    ordered_count = len(query.ordered_candidates)
    return (
        ordered_count <= MAX_ORDERED_COUNT
        and len(query.unordered_candidates) <= MAX_UNORDERED_COUNT
        and len(query.states) <= MAX_STATE_COUNT
        and query.proposal_threshold > 0
        and query.rice_bits <= MAX_RICE_BITS
        and 0 < query.sketch_count <= MAX_SKETCH_COUNT
        and not any(state.members >> ordered_count for state in query.states)
        and query.layout.scan_count <= MAX_SCAN_COUNT
        and query.layout.term_byte_count <= MAX_TERM_BYTE_COUNT
    )
