"""The verifier on queries that no planner chose."""

import numpy as np

from benchmarks.fusion import encode_measurements
from spectrum_watch.recovery.iteration import Iteration
from spectrum_watch.recovery.methods import FrameSearch, create_iteration
from spectrum_watch.recovery.planner import Policy
from spectrum_watch.recovery.query import (
    REPORT_MEMBERS,
    REPORT_NON_MEMBERS,
    REPORT_SCAN,
    REPORT_UNORDERED,
    Query,
    State,
)
from spectrum_watch.recovery.verifier import verify_frame
from tests.recovery.support import CARRIER, NARROW_CHANNELS, WIDE_AREA_CHANNELS

ALL_TERMS = REPORT_MEMBERS | REPORT_NON_MEMBERS | REPORT_UNORDERED


def create_query(support, unordered=(), reports=ALL_TERMS | REPORT_SCAN):
    """Return a query with the single state `support`."""
    return Query(support, unordered, (State((1 << len(support)) - 1, reports),), 500, 2)


def collect_iteration(band, frame, query, first_receiver=0):
    measurements = dict(list(encode_measurements(frame).items())[first_receiver:])
    return Iteration(query, band.fleet.collect(query, measurements))


def verify_query(band, frame, query):
    occupancy = verify_frame(band.shape, [collect_iteration(band, frame, query)])
    return occupancy and occupancy.channels


def test_only_the_true_support_is_verified(large_band):
    frame, truth = large_band.create_frame(0, 6, (15, 15))
    assert verify_query(large_band, frame, create_query(truth)) == truth
    assert verify_query(large_band, frame, create_query(truth[1:])) is None
    assert verify_query(large_band, frame, create_query(truth[1:], truth[:1])) is None
    assert verify_query(large_band, frame, create_query((*truth, 0))) is None
    assert verify_query(large_band, frame, create_query(truth, reports=ALL_TERMS)) is None


def test_votes_count_only_if_every_contributor_cast_them(large_band):
    frame, truth = large_band.create_frame(0, 6, (15, 15))
    scan, refit = create_query(truth), create_query(truth, reports=ALL_TERMS)
    for first_voter, first_contributor, is_verified in [(0, 10, True), (10, 9, False)]:
        iterations = [
            collect_iteration(large_band, frame, scan, first_voter),
            collect_iteration(large_band, frame, refit, first_contributor),
        ]
        assert (verify_frame(large_band.shape, iterations) is not None) == is_verified


def test_a_support_that_somp_never_reaches_is_not_verified(large_band):
    """With the whole carrier fitted, each of its channels has a large leave-one-out score."""
    frames = np.array([large_band.create_co_sited_frame(seed) for seed in range(40)])
    support = WIDE_AREA_CHANNELS + CARRIER
    expected = [result.channels for result in large_band.reference.run(frames)]
    assert any(not set(CARRIER) & set(channels) for channels in expected)
    for frame, channels in zip(frames, expected, strict=True):
        query = create_query(support, NARROW_CHANNELS)
        assert verify_query(large_band, frame, query) in (None, channels)


def test_last_state_needs_no_terms_of_candidates_that_others_rule_out(large_band):
    frame, truth = large_band.create_frame(0, 6, (15, 15))

    def verify_members(ordered, member_count, scanned_count):
        scan = State((1 << scanned_count) - 1, REPORT_MEMBERS | REPORT_SCAN)
        states = scan, State((1 << member_count) - 1, REPORT_MEMBERS)
        return verify_query(large_band, frame, Query(ordered, (), states, 500, 2))

    assert verify_members((*truth, 0), 6, 7) == truth
    # The last channel is occupied, but only its vote shows that, or nothing does.
    assert verify_members((*truth[1:], 0, truth[0]), 5, 6) is None
    scan_only = State(63, REPORT_SCAN), State(31, REPORT_MEMBERS)
    assert verify_query(large_band, frame, Query(truth, (), scan_only, 500, 2)) is None


def test_frame_continues_if_late_answers_refute_that_the_band_is_overfull(large_band):
    shape, policy = large_band.shape, Policy(300, is_round_trip_costly=False)
    frame, truth = large_band.create_frame(0, shape.max_support_size + 1, (30, 30))
    overfull, refuted = (
        [collect_iteration(large_band, frame, create_query(support, reports=ALL_TERMS))] * 2
        for support in (truth, truth[1:])
    )
    search, (sparse_frame, _) = FrameSearch(shape), large_band.create_frame(0, 0)
    query = search.plan_query(overfull, policy)
    total = large_band.fleet.collect(query, encode_measurements(sparse_frame))
    last = create_iteration(shape, query, total)
    assert search.verify_frame([*overfull, last]).is_covariance
    assert search.verify_frame([*refuted, last]) is None


def test_measured_term_overrules_a_low_vote(large_band):
    frame, truth = large_band.create_frame(0, 1, (15, 15))
    iteration = collect_iteration(large_band, frame, create_query((), truth))
    iteration.total.votes[truth[0]] = 0
    assert verify_frame(large_band.shape, [iteration]) is None
