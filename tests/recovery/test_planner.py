"""What the planner's choices cost. The other files check that they never change a result."""

from dataclasses import replace

import numpy as np

from benchmarks.fusion import Fleet, Schedule, encode_measurements
from benchmarks.worlds import World, create_frames, create_matrix
from spectrum_watch.recovery.iteration import Iteration
from spectrum_watch.recovery.planner import Policy, get_prediction, plan_first_query, plan_query
from spectrum_watch.recovery.verifier import verify_frame
from spectrum_watch.recovery.votes import build_width
from spectrum_watch.simulation.scenarios import RadioArray, Scenario
from tests.recovery.test_fusion import run_iterations

SPARSE_WORLD = World(1, 100, "sparse", wide_area_count=20, wide_area_db=(8, 25), hop_period=1000)


def create_fleet(world):
    matrices = np.array([create_matrix(world, index) for index in range(world.receiver_count)])
    return Fleet(matrices), matrices


def test_co_sited_carriers_need_few_iterations():
    """Narrow emitters share masts with the carriers, which mask them."""
    radios = RadioArray(Scenario("co-sited", 100, channel_count=1024), range(200))
    fleet = Fleet(radios.matrices, schedule=Schedule.EARLY, is_round_trip_costly=True)
    frames = np.array([radios.generate_measurements(frame) for frame in range(60)])
    iteration_counts = [item.iteration_count for item in fleet.solve_stream(frames)]
    assert np.mean(iteration_counts) < 2.75
    assert max(iteration_counts) <= 5


def test_small_fleet_leaves_room_on_its_uplinks():
    """A link of 5 Mbit/s carries 6,250 B per frame."""
    radios = RadioArray(Scenario("mixed", 3), range(40))
    fleet = Fleet(radios.matrices, schedule=Schedule.EARLY, is_round_trip_costly=True)
    solutions = fleet.solve_stream(np.array([radios.generate_measurements(f) for f in range(100)]))
    assert np.mean([item.byte_count for item in solutions]) < 3750
    assert max(item.iteration_count for item in solutions) <= 4


def test_backlog_with_sparse_matrices_fits_the_uplinks():
    fleet, matrices = create_fleet(SPARSE_WORLD)
    solutions = fleet.solve_stream(create_frames(SPARSE_WORLD, matrices, 20)[0])
    assert np.mean([item.byte_count for item in solutions]) < 6250


def test_state_with_only_narrow_scans_is_audited_with_a_wide_one():
    fleet, matrices = create_fleet(SPARSE_WORLD)
    measurements = encode_measurements(create_frames(SPARSE_WORLD, matrices, 1)[0][0])
    shape, policy = fleet.shape, Policy(100, False)
    expected, iterations = run_iterations(
        shape, policy, lambda query, _: fleet.collect(query, measurements)
    )
    narrow = [Iteration(replace(item.query, is_narrow=True), item.total) for item in iterations]
    assert verify_frame(shape, narrow) is None
    audit = plan_query(shape, narrow, policy)
    assert audit.is_audit and not audit.is_narrow
    assert 100 * build_width(shape.projection_count, audit.proposal_threshold).fraction >= 4
    result = verify_frame(shape, [*narrow, Iteration(audit, fleet.collect(audit, measurements))])
    assert (result.channels, result.saturated) == (expected.channels, False)


def test_weak_recent_channel_is_expected_while_strong_new_ones_mask_it(large_band):
    """Its term in the first answers is about that of an idle channel."""
    shape, policy, fleet = large_band.shape, Policy(300, True), large_band.fleet
    generator, hit_count = np.random.default_rng(1), 0

    def create_frame(strong_channels):
        amplitudes = np.zeros((300, shape.channel_count), np.float32)
        amplitudes[:, 7], amplitudes[:, strong_channels] = 0.25, 2
        amplitudes *= generator.standard_normal(amplitudes.shape)
        frame = (large_band.matrices @ amplitudes[..., None])[..., 0]
        return frame + generator.standard_normal(frame.shape, np.float32)

    recent = [fleet.solve(create_frame([])).occupancy for _ in range(6)]
    assert all(item.channels == (7,) for item in recent)
    first = plan_first_query(shape, recent, policy)
    for _ in range(20):
        answers = encode_measurements(create_frame([20, 40, 60, 80, 100, 120])[:150])
        query = plan_query(shape, [Iteration(first, fleet.collect(first, answers))], policy)
        hit_count += 7 in get_prediction(query).channels
    assert hit_count >= 18
