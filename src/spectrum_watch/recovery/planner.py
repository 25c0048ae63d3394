"""Chooses each query of a frame. A poor choice costs bytes or iterations, not a channel.

The planner puts a price, in answer bytes, on one more iteration. It requests a state, a term or a
wider scan if the probability of needing it, times that price, exceeds its size. Where its plans
make no progress, `elimination.py` takes the next step.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import numpy as np

from spectrum_watch.recovery.assessment import exclude_audits, find_wide_scan
from spectrum_watch.recovery.calibration import calibrate_evidence
from spectrum_watch.recovery.coherence import choose_sketch_count
from spectrum_watch.recovery.elimination import create_elimination_query
from spectrum_watch.recovery.hints import NO_PRIORS, Hints, create_prediction, derive_hints
from spectrum_watch.recovery.iteration import Iteration
from spectrum_watch.recovery.kernels.algebra import Flags, Floats, Integers
from spectrum_watch.recovery.kernels.bounds import Criterion
from spectrum_watch.recovery.kernels.forecast import Effort, Paths, forecast_paths, predict_members
from spectrum_watch.recovery.kernels.model import HISTORY_LENGTH, Model
from spectrum_watch.recovery.kernels.observations import build_model
from spectrum_watch.recovery.kernels.path import REPORT_ORDERED
from spectrum_watch.recovery.kernels.queries import assemble_query
from spectrum_watch.recovery.occupancy import Occupancy
from spectrum_watch.recovery.preview import choose_preview_fraction
from spectrum_watch.recovery.progress import Progress
from spectrum_watch.recovery.query import (
    MAX_STATE_COUNT,
    MAX_TERM_BYTE_COUNT,
    REPORT_NON_MEMBERS,
    REPORT_SCAN,
    SCAN_WITHOUT_STEPS,
    Query,
    State,
)
from spectrum_watch.recovery.search import choose_width, find_width, get_widths
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.recovery.verifier import (
    derive_criterion,
    find_required_audit,
    follow_path,
    join_usable_scans,
    omit_lossy_iteration,
)
from spectrum_watch.recovery.votes import ProposalWidth

_STATE_BYTE_COUNT = 25
"""About the least that one more state adds to an answer."""
_MIN_FIRST_PROPOSALS_PER_CHANNEL = 6
_MAX_EARLY_PLAN_COUNT, _MAX_PIPELINED_PLAN_COUNT = 2, 10
"""The iterations after which a query may be planned from part of the answers. Such a query covers
the whole path, while later ones continue from the verified state."""
_DEADLINE_PLAN_COUNT = 2
"""After the early plans, this many iterations run to their deadlines with all receivers asked."""
_MIN_DEPTH = 3
"""With coherent matrices, a query covers this many steps more than twice the last one verified."""
_MIN_STEADY_SHARE = 0.75
"""Coherent matrices add other idle channels to each map of an unchanged band."""
_MAX_PREFIX_COUNT = 64
"""Their terms take 6 kB."""
_MAX_STALLED_COUNT = 2
"""After this many iterations without progress, the next step is found by elimination."""
_DEFERRED_WIDTH_INDEX = 4
"""The second query leaves a state's own scan to the third if this narrow width would serve."""
_LAST_NARROW_ITERATION = 3
"""A frame that needs more has close contests, which need wide scans."""
_MAX_NARROW_SPARSITY = 0.5
"""Sparser matrices have heavy-tailed votes, of which a narrow scan rules out too few."""
_MAX_FORECAST_WORK = 200_000_000
"""In multiplications, for the states off the trunk. Each takes up to one per model coefficient."""
_BINARY_DIGITS = bytes.maketrans(b"\0\1", b"01")
# Common random numbers make a plan a pure function of the iterations.
_NORMALS = np.random.default_rng(0).standard_normal(2039)
_NOISE_OFFSET_COUNT = 16


class Stage(NamedTuple):
    """What the plan of one iteration may spend."""

    effort: Effort
    max_state_byte_count: int
    min_presence: float = 0.5
    """A candidate that is less likely to be occupied is measured in few states."""
    state_price_factor: float = 1.0
    scan_price_factor: float = 1.0
    """Factors on an iteration's price when states, or scans, are chosen. They correct the
    forecast's probabilities of failure (journal/decisions/fusion/answer-bytes.md)."""


@dataclass(frozen=True, slots=True)
class Budget:
    iteration_price: float
    """The answer bytes that avoiding a third iteration is worth."""
    price_growth: float
    """The factor on that price for each later iteration, up to the sixth."""
    first_fraction: float
    """The fraction of the channels that the first scan proposes."""
    min_vote_sigma: float
    """A channel whose vote stands out by this much is a candidate."""
    turnover: float
    """The fraction of the contributors that is assumed to change between iterations."""
    second_stage: Stage
    middle_stage: Stage
    """From the third iteration up to the first with fixed contributors."""

    def get_stage(self, iteration_number: int, unpinned_count: int) -> Stage:
        if iteration_number > unpinned_count + 1:
            return _LATE_STAGE
        return self.second_stage if iteration_number == 2 else self.middle_stage


_CHEAP_STAGE = Stage(Effort(2.0, 48, 600, 64, 0.9), 800)
_SECOND_STAGE = Stage(Effort(2.2, 128, 2000, 128, 0.9), 1000, 0.5, 0.25, 5.0)
_MIDDLE_STAGE = Stage(Effort(1.3, 256, 4000, 256, 0.75, min_result_probability=0.01), 1500, 0.03)
CHEAP_ROUND_TRIP_BUDGET = Budget(1000, 3, 1 / 45, 3.1, 0.005, _CHEAP_STAGE, _CHEAP_STAGE)
COSTLY_ROUND_TRIP_BUDGET = Budget(4000, 3, 1 / 11, 3.0, 0.01, _SECOND_STAGE, _MIDDLE_STAGE)
_LARGE_FLEET_BUDGET = replace(
    COSTLY_ROUND_TRIP_BUDGET,
    first_fraction=1 / 16,
    second_stage=_SECOND_STAGE._replace(state_price_factor=0.15, scan_price_factor=15.0),
)
"""A large fleet's second query nearly always holds the result. A preview soon shows a missing
channel, but only the last answers show an idle vote over the floor."""
_MIN_LARGE_FLEET_COUNT = 500
_SMALL_FLEET_BUDGET = replace(
    COSTLY_ROUND_TRIP_BUDGET,
    second_stage=_SECOND_STAGE._replace(state_price_factor=0.1, scan_price_factor=0.15),
    middle_stage=_MIDDLE_STAGE._replace(state_price_factor=0.5, scan_price_factor=0.3),
)
"""A small fleet's second query fails at any price, and its wide scans would fill the uplinks."""
_MAX_SMALL_FLEET_COUNT = 128
_OVERFULL_STAGE = Stage(Effort(1.5, 1, 1, 1), 200)
"""A second query cannot verify so many channels. It only has to count them."""
_LATE_STAGE = Stage(Effort(3.0, 64, 1600, 128), 2000)


@dataclass(frozen=True, slots=True)
class Policy:
    expected_count: int
    """The number of receivers that have answered or are still awaited."""
    is_round_trip_costly: bool
    is_short_of_cpu: bool = False
    """Then bytes are dearer than a costly round trip."""

    @property
    def is_pipelined(self) -> bool:
        """Whether each query follows the fast links' answers. In a smaller fleet those predict
        too few contests (journal/bugs/scheduling/pipelining-in-a-small-fleet.md)."""
        return self.is_round_trip_costly and self.expected_count >= _MIN_LARGE_FLEET_COUNT

    @property
    def budget(self) -> Budget:
        if not self.is_round_trip_costly or self.is_short_of_cpu:
            return CHEAP_ROUND_TRIP_BUDGET
        if self.expected_count <= _MAX_SMALL_FLEET_COUNT:
            return _SMALL_FLEET_BUDGET
        is_large = self.expected_count >= _MIN_LARGE_FLEET_COUNT
        return _LARGE_FLEET_BUDGET if is_large else COSTLY_ROUND_TRIP_BUDGET


@dataclass(frozen=True)
class _AnnotatedQuery(Query):
    """A query with what the planner knew when it chose it. That part is not encoded."""

    hints: Hints | None = field(default=None, compare=False)
    prediction: Occupancy | None = field(default=None, compare=False)
    timely_counts: tuple[int, ...] = field(default=(), compare=False)
    preview_fraction: float | None = field(default=None, compare=False)


def get_prediction(query: Query) -> Occupancy | None:
    """Return the result that a frame's second `query` expects. Until the frame is solved, that
    stands for it among the `recent` frames of `plan_first_query`."""
    return query.prediction if isinstance(query, _AnnotatedQuery) else None


def get_preview_fraction(query: object) -> float | None:
    """Return the fraction of `query`'s answers at which to call `preview.is_query_refuted`."""
    return query.preview_fraction if isinstance(query, _AnnotatedQuery) else None


def is_final_query(query: Query) -> bool:
    """Return whether a first `query` expects an unchanged band, and so may verify it alone."""
    return isinstance(query, _AnnotatedQuery) and query.hints is not None and query.hints.is_static


def plan_first_query(shape: Shape, recent: Sequence[Occupancy], policy: Policy) -> Query:
    """Fit the channels that recur in the `recent` frames (newest last), and scan for others."""
    hints, budget = derive_hints(shape, recent), policy.budget
    count = max(policy.expected_count, 1)
    if hints.is_static:  # This query alone can verify the frame.
        width = choose_width(shape, count, budget.iteration_price)
    else:
        min_fraction = min(_MIN_FIRST_PROPOSALS_PER_CHANNEL / count, 1 / 16)
        fraction = max(budget.first_fraction, min_fraction, 0 if hints.channels else 1 / 45)
        width = find_width(shape.projection_count, fraction)
    states = [State((1 << len(hints.channels)) - 1, REPORT_ORDERED | REPORT_SCAN)]
    if _measures_prefixes(hints):
        states[0] = states[0]._replace(reports=states[0].reports | SCAN_WITHOUT_STEPS)
        sizes = reversed(range(len(hints.channels)))
        states += [State((1 << size) - 1, REPORT_NON_MEMBERS) for size in sizes]
    elif hints.base_size:
        states.append(State((1 << hints.base_size) - 1, REPORT_NON_MEMBERS))
    query = _AnnotatedQuery(
        tuple(hints.channels), (), tuple(states), width.threshold_code, width.rice_bits,
        choose_sketch_count(len(hints.channels), count), hints=hints,
    )  # fmt: skip
    return query.add_sensitivity_states() if hints.may_be_dependent else query


def _measures_prefixes(hints: Hints) -> bool:
    """With coherent matrices, a query must predict SOMP's exact order. In a steady band the
    first query measures enough states for that, which the second otherwise does."""
    is_steady = hints.steady_share >= _MIN_STEADY_SHARE
    return hints.is_coherent and is_steady and len(hints.channels) <= _MAX_PREFIX_COUNT


def _is_order_known(query: Query, model: Model) -> bool:
    """Return whether `query` measured the prefixes of exactly the channels that `model` expects."""
    if not (isinstance(query, _AnnotatedQuery) and query.hints and _measures_prefixes(query.hints)):
        return False
    expected = model.candidates["channel"][model.candidates["presence"] > 0.5]
    return set(expected.tolist()) == set(query.ordered_candidates)


def plan_query(shape: Shape, iterations: Sequence[Iteration], policy: Policy) -> Query:
    """Return the query that follows `iterations`, which did not verify."""
    if audit := find_required_audit(shape, iterations):
        return audit
    is_dependent = any(item.decode_evidence(shape).has_dependent_terms for item in iterations)
    iterations = exclude_audits(iterations)
    timely_counts = _list_timely_counts(iterations[-1])
    unpinned_count = count_unpinned_iterations(shape, iterations, policy)
    count = _predict_contributor_count(timely_counts, unpinned_count, policy)
    start = _choose_start(shape, iterations, count, policy)
    if start and start.stalled_count >= _MAX_STALLED_COUNT and len(iterations) > HISTORY_LENGTH:
        table = iterations[-1].decode_evidence(shape).table
        guesses = table.channels[np.argsort(-table.peak_terms, kind="stable")]
        query = create_elimination_query(shape, start, guesses[: shape.projection_count].tolist())
        return query.add_sensitivity_states() if is_dependent else query
    number, budget = len(iterations) + 1, policy.budget
    count = start.contributors.bit_count() if start else count
    retained = omit_lossy_iteration(shape, iterations)
    criterion = derive_criterion(shape, retained, count)
    model = _build_model(shape, criterion, iterations, budget, 0.0 if start else budget.turnover)
    number += _is_order_known(iterations[-1].query, model)
    price = float(budget.iteration_price * budget.price_growth ** min(number - 2, 3))
    # A frame that resists gets more effort, and other noise, so that a plan does not repeat.
    stage = budget.get_stage(number, unpinned_count)
    effort, max_byte_count, min_presence, state_factor, scan_factor = stage
    state_price, scan_price = state_factor * price, scan_factor * price
    if number == 2 and model.candidates["presence"].sum() > shape.max_support_size + 1:
        effort, max_byte_count, *_ = _OVERFULL_STAGE
    max_state_count = _MAX_FORECAST_WORK // (model.corrections.size + 1) + 1
    effort = effort._replace(state_count=min(effort.state_count, max_state_count))
    candidates, paths = forecast_paths(
        criterion, model, np.array(start.channels if start else (), np.int64),
        _NORMALS[number % _NOISE_OFFSET_COUNT :], effort, _STATE_BYTE_COUNT / state_price,
    )  # fmt: skip
    if criterion.is_coherent and start and (previous := iterations[-1].query.start):
        _limit_depth(paths, 3 * len(start.channels) - 2 * len(previous.channels) + _MIN_DEPTH)
    # With coherent matrices each state needs a scan, and a query has one width. So the second
    # query has the few wide scans. The third's may be narrow if the result has a wide one.
    allows_narrow = False
    if criterion.is_coherent and 2 < number <= _LAST_NARROW_ITERATION:
        result = set(candidates["channel"][paths.members[paths.last_row]].tolist())
        sparsity = max(item.decode_evidence(shape).sparsity for item in iterations)
        allows_narrow = sparsity < _MAX_NARROW_SPARSITY and bool(find_wide_scan(iterations, result))
    widths, width_table = get_widths(shape, count, allows_narrow)
    deferred_width = get_widths(shape, count, True)[1][_DEFERRED_WIDTH_INDEX]
    channels, states, reports, width_index = assemble_query(
        criterion, candidates, paths, join_usable_scans(shape, retained), width_table,
        shape.channel_count, state_price, scan_price, max_byte_count, number > 2, min_presence,
        deferred_width,
    )  # fmt: skip
    members = predict_members(candidates, paths, count) if len(iterations) == 1 else None
    query = _build_query(channels.tolist(), states, reports, widths[width_index], members)
    sketch_count = choose_sketch_count(len(query.ordered_candidates), count)
    query = replace(
        query, sketch_count=sketch_count, start=start, timely_counts=timely_counts,
        preview_fraction=_choose_preview(iterations[-1].query, policy),
        is_narrow=widths[width_index] not in get_widths(shape, count)[0],
    )  # fmt: skip
    while True:
        full = query.add_sensitivity_states() if is_dependent else query
        size = full.layout.term_byte_count
        if len(full.states) <= MAX_STATE_COUNT and size <= MAX_TERM_BYTE_COUNT:
            return full
        query = replace(query, states=query.states[1:])


def _choose_preview(previous: Query, policy: Policy) -> float | None:
    """Only the query after the first has a preview, and only if that saves a costly round trip.

    In a small fleet the threshold itself is about 10 sigma, so no score proves a clear channel.
    """
    if policy.expected_count <= _MAX_SMALL_FLEET_COUNT:
        return None
    hints = previous.hints if isinstance(previous, _AnnotatedQuery) else None
    if policy.is_round_trip_costly and hints and not hints.is_coherent:
        return choose_preview_fraction(hints.min_score)
    return None


def _limit_depth(paths: Paths, max_size: int) -> None:
    """Drop the states over `max_size` from `paths`. Each would need its own scan."""
    is_deep = paths.members.sum(axis=1) > max_size
    paths.visit_probabilities[is_deep] = paths.is_trunk[is_deep] = 0


def _choose_start(
    shape: Shape, iterations: Sequence[Iteration], count: int, policy: Policy
) -> Progress | None:
    """Return the verified progress if the next `count` contributors are probably the last ones.

    Otherwise the query must cover the whole path.
    """
    contributors = iterations[-1].total.contributors
    if len(iterations) < 2 or iterations[-2].total.contributors != contributors:
        return None
    is_early = len(iterations) <= _count_early_plans(shape, iterations, policy)
    if is_early and count != contributors.bit_count():
        return None
    return follow_path(shape, iterations, contributors.bit_count())[0]


def _count_early_plans(shape: Shape, iterations: Sequence[Iteration], policy: Policy) -> int:
    """Without the verifier's bounds each state needs a scan, so no query covers the whole path."""
    if not (policy.is_pipelined and iterations):
        return _MAX_EARLY_PLAN_COUNT
    retained = omit_lossy_iteration(shape, iterations)
    is_coherent = derive_criterion(shape, retained, policy.expected_count).is_coherent
    return _MAX_EARLY_PLAN_COUNT if is_coherent else _MAX_PIPELINED_PLAN_COUNT


def count_unpinned_iterations(shape: Shape, iterations: Sequence[Iteration], policy: Policy) -> int:
    """Return after how many iterations the contributors must stay fixed, so that a frame ends.
    The verifier starts again whenever they change."""
    return _count_early_plans(shape, iterations, policy) + _DEADLINE_PLAN_COUNT


def requires_all_replies(shape: Shape, iterations: Sequence[Iteration], policy: Policy) -> bool:
    """Return whether the last iteration should be complete before another query is planned."""
    if iterations[-1].query.is_audit:
        return True
    searches = exclude_audits(iterations)
    if len(iterations) > _count_early_plans(shape, searches, policy):
        return True
    count = max(policy.expected_count, iterations[-1].total.contributors.bit_count())
    return len(follow_path(shape, searches, count)[1]) > 0


def _list_timely_counts(iteration: Iteration) -> tuple[int, ...]:
    """Return each iteration's contributor count up to `iteration`, without the answers that
    arrived after the next query was planned."""
    query = iteration.query
    earlier_counts = query.timely_counts if isinstance(query, _AnnotatedQuery) else ()
    return *earlier_counts, iteration.total.contributors.bit_count()


def _predict_contributor_count(
    timely_counts: Sequence[int], unpinned_count: int, policy: Policy
) -> int:
    """Return the count to plan for. It sets the threshold, and so the state where SOMP stops.

    Awaited receivers count unless they missed every deadline in the later half of the iterations.
    With a fixed window, a periodic count could differ from every prediction.
    """
    start, count = (len(timely_counts) + 1) // 2, policy.expected_count
    if len(timely_counts) >= unpinned_count:
        count = min(count, max(timely_counts[start:]))
    return max(count, timely_counts[-1])


def _build_model(
    shape: Shape,
    criterion: Criterion,
    iterations: Sequence[Iteration],
    budget: Budget,
    turnover: float,
) -> Model:
    history = [
        calibrate_evidence(shape, item) if criterion.is_coherent else item.decode_evidence(shape)
        for item in iterations[-HISTORY_LENGTH:]
    ]
    query, priors, length = iterations[-1].query, NO_PRIORS, len(history)
    if isinstance(query, _AnnotatedQuery) and query.hints:  # Later iterations measure all that.
        priors = query.hints.derive_priors(history[-1].table.levels_db.item(0))
    history += history[-1:] * (HISTORY_LENGTH - length)  # A kernel has one signature.
    counts, tables, scans, *_ = zip(*history, strict=True)
    model: Model = build_model(
        criterion, counts, tables, scans, length, shape.channel_count, turnover, priors,
        budget.min_vote_sigma,
    )  # fmt: skip
    return model


def _build_query(
    channels: list[int],
    members: Flags,
    flags: Integers,
    width: ProposalWidth,
    predicted: Floats | None,
) -> _AnnotatedQuery:
    digits, count = members.tobytes().translate(_BINARY_DIGITS), members.shape[1]
    reports: defaultdict[bytes, int] = defaultdict(int)
    for row, flag in enumerate(flags.tolist()):
        reports[digits[row * count : (row + 1) * count]] |= flag
    # In this order, a state shares its longest prefix with the previous one.
    states = [State(int(b"0" + key[::-1], 2), reports[key]) for key in sorted(reports)[::-1]]
    ordered, unordered = tuple(channels[:count]), tuple(channels[count:])
    return _AnnotatedQuery(
        ordered, unordered, tuple(states), width.threshold_code, width.rice_bits,
        prediction=None if predicted is None else create_prediction(predicted),
    )  # fmt: skip
