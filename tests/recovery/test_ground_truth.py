"""Maps are judged against the emitters that were on. The reference shares the receivers' terms."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.fusion import Fleet
from benchmarks.ground_truth import (
    FAMILIES,
    Conditions,
    add_verdicts,
    create_matrices,
    draw_conditions,
    judge_maps,
)
from benchmarks.worlds import World
from spectrum_watch.recovery import planner, pursuit
from spectrum_watch.recovery.matrix import prepare_matrix
from spectrum_watch.recovery.structure import analyze_matrix

HEALTHY = {
    "carrier_count": 1,
    "carrier_db": (35, 35),
    "shadowing_db": 0,
    "deaf_fraction": 0,
    "noisy_fraction": 0,
    "sub_band_noise_db": 0,
    "has_impulses": False,
}
FOUR_SUB_BANDS = World(1, 120, "sub-band", channel_count=512)


@pytest.mark.parametrize("family", FAMILIES)
def test_random_worlds_list_no_idle_channel_and_state_true_limits(family):
    worlds = [
        draw_conditions(seed, family) for seed in range(FAMILIES.index(family), 72, len(FAMILIES))
    ]
    total = add_verdicts([judge_maps(item, 3) for item in worlds])
    assert total.idle_count == 0
    assert total.missed_count <= 0.1 * total.probe_count
    healthy = judge_maps(replace(worlds[0], **HEALTHY), 4)  # Saturated or empty maps would pass.
    assert healthy.resolved_count >= 0.75 * healthy.frame_count
    assert healthy.listed_count == healthy.occupied_count
    assert healthy.missed_count == 0 < healthy.probe_count


@pytest.mark.parametrize(
    "conditions",
    [
        Conditions(FOUR_SUB_BANDS, 30, occupied_fraction=0.75),
        Conditions(
            World(1, 120, "rotated-sub-band", channel_count=512), 30, occupied_fraction=0.75
        ),
        Conditions(FOUR_SUB_BANDS, 20, sub_band_noise_db=6),
        Conditions(
            World(1, 200, "overlapping-sub-band", channel_count=512), 12, sub_band_noise_db=10
        ),
        Conditions(World(1, 200, "leaking-sub-band", channel_count=512), 12, sub_band_noise_db=10),
        *(
            Conditions(
                World(0, 400, family, projection_count=32, channel_count=64), 20, (20, 35), 8
            )
            for family in ("cosine", "demodulator", "hadamard", "binary")
        ),
        Conditions(
            World(0, 48, "count-sketch", channel_count=1024), 3, (30, 40), has_impulses=True
        ),
    ],
    ids=lambda item: item.world.matrix_family,
)
def test_structured_matrices_list_the_carriers_and_nothing_else(conditions):
    verdict = judge_maps(conditions, 3)
    assert verdict.idle_count == verdict.missed_count == 0
    assert verdict.listed_count >= 0.9 * verdict.occupied_count


def test_covariance_maps_of_orthogonal_rows_list_no_idle_channel():
    world = World(0, 400, "cosine", projection_count=32, channel_count=64)
    verdict = judge_maps(Conditions(world, 30, (20, 35), 8), 20)
    assert verdict.idle_count == 0
    assert verdict.listed_count > 24 * verdict.frame_count


@pytest.mark.parametrize(
    "conditions",
    [
        Conditions(World(0, 200, channel_count=1024), 80, (30, 40), 8, deaf_fraction=0.1),
        Conditions(World(0, 200, channel_count=1024), 80, (30, 40), 8, deaf_fraction=0.4),
        Conditions(
            World(1, 100, "sub-band", channel_count=1024), 10, (30, 40), occupied_fraction=0.25
        ),
        Conditions(World(1, 48, "filtered", channel_count=1024), 10, (30, 40)),
        Conditions(World(0, 48, "mirrored", channel_count=1024), 10, (30, 40)),
    ],
    ids=["deaf-tenth", "deaf-minority", "sub-band", "filtered", "mirrored"],
)
def test_emitter_above_the_limit_is_listed(conditions):
    verdict = judge_maps(conditions, 16)
    assert verdict.idle_count == 0
    assert verdict.missed_count <= 0.1 * verdict.probe_count
    assert verdict.probe_count >= 5


@pytest.mark.parametrize("family", ["gaussian", "bernoulli"])
@pytest.mark.parametrize("shape", [(8, 16), (8, 256), (16, 32), (32, 64), (64, 128), (64, 4096)])
def test_independent_entries_keep_the_plain_terms(family, shape):
    world = World(
        0,
        200_000 // max(np.prod(shape), 2000) + 4,
        family,
        projection_count=shape[0],
        channel_count=shape[1],
    )
    for matrix in create_matrices(world):
        _, structure, defect = analyze_matrix(matrix)
        assert (structure.orthogonality, len(structure.profiles), defect) == (0, 0, None)


def solve_frame(matrices, gains, noise=1.0):
    """`gains` are the RMS amplitudes of the channels 5, 205, 405 and so on."""
    generator, channels = np.random.default_rng(0), 5 + 200 * np.arange(np.shape(gains)[-1])
    amplitudes = gains * generator.standard_normal((len(matrices), len(channels)))
    frame = np.einsum("lmk,lk->lm", matrices[:, :, channels], amplitudes)
    frame += noise * generator.standard_normal(frame.shape)
    return Fleet(np.float32(matrices)).solve(np.float32(frame)).occupancy, tuple(channels.tolist())


@pytest.mark.parametrize(("attenuation_db", "max_limit_db"), [(3, 10), (20, 14)])
def test_healthy_band_is_ok_with_leaking_sub_bands(attenuation_db, max_limit_db):
    is_passed = np.arange(64)[:, None] // 16 == np.arange(4096) // 1024
    matrices = create_matrices(World(0, 48)) * np.where(is_passed, 1, 10 ** (-attenuation_db / 20))
    matrices /= np.linalg.norm(matrices, axis=1, keepdims=True)
    result, channels = solve_frame(matrices, np.geomspace(5, 10, 20))
    assert (result.channels, result.saturated) == (channels, False)
    assert result.detection_limit_db < max_limit_db


def test_narrow_sub_band_with_more_noise_lists_no_idle_channel():
    matrices = create_matrices(World(0, 48))
    matrices[:, 16:, 1000:1032] = 0
    result, channels = solve_frame(matrices, np.full(5, 30), np.where(np.arange(64) < 16, 5, 1))
    assert result.channels == channels


@pytest.mark.parametrize(("filtered_count", "width", "power_db"), [(2048, 20, 40), (256, 10, 25)])
def test_wide_carrier_behind_filters_has_no_wrong_channel(filtered_count, width, power_db):
    world, generator = World(0, 48, channel_count=2048), np.random.default_rng(0)
    matrices, filtered = (
        create_matrices(world),
        create_matrices(replace(world, matrix_family="filtered")),
    )
    matrices[:, :, :filtered_count] = filtered[:, :, :filtered_count]
    fleet, occupied = Fleet(matrices), set(range(100, 100 + width))
    for _ in range(6):
        amplitudes = generator.normal(0, 10 ** (power_db / 20), (48, width))
        frame = np.einsum("lmk,lk->lm", matrices[:, :, 100 : 100 + width], amplitudes)
        result = fleet.solve(np.float32(frame + generator.standard_normal(frame.shape))).occupancy
        assert set(result.channels) <= occupied
        if not result.saturated and result.detection_limit_db <= power_db - 3:
            assert len(result.channels) >= 0.9 * width


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/decisions/fusion/structured-matrices.md"
)
def test_isolated_carriers_behind_filters_are_listed_as_with_uncorrected_terms():
    matrices = create_matrices(World(0, 100, "filtered"))
    result, channels = solve_frame(matrices, np.geomspace(3.2, 32, 20))
    assert result.channels == channels


def test_rotated_leaking_sub_bands_list_no_idle_channel():
    world, generator = (
        World(1, 120, "leaking-sub-band", channel_count=512),
        np.random.default_rng(0),
    )
    rotations = np.linalg.qr(generator.standard_normal((120, 64, 64))).Q
    noise = generator.standard_normal((120, 64, 1))
    noise[:, ::4] *= 3
    fleet = Fleet(np.float32(rotations @ create_matrices(world)))
    assert not fleet.solve(np.float32(rotations @ noise)[..., 0]).occupancy.channels


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/fusion/deaf-radios-lowered-the-limit.md",
)
def test_deaf_radios_in_a_quiet_band_raise_the_limit():
    matrices = create_matrices(World(0, 200, channel_count=256))
    limit_db = solve_frame(matrices, np.zeros(1))[0].detection_limit_db
    gains = (np.arange(200)[:, None] >= 90) * 10 ** (limit_db / 20)
    assert solve_frame(matrices, gains)[0].channels == (5,)


def test_few_filtered_receivers_leave_the_limit_known():
    matrices = create_matrices(World(0, 48))
    matrices[:5] = create_matrices(World(1, 5, "filtered"))
    result, channels = solve_frame(matrices, np.full(20, 10))
    assert (result.channels, result.saturated) == (channels, False)


def test_noisy_radios_do_not_hide_deaf_ones():
    matrices, noise = create_matrices(World(0, 48, channel_count=256)), np.full((48, 1), 3.0)
    noise[:14] = 30
    healthy_db = solve_frame(matrices, np.zeros(1), noise)[0].detection_limit_db
    noise[-14:] = 1
    assert solve_frame(matrices, np.zeros(1), noise)[0].detection_limit_db > healthy_db


def hide_structure(monkeypatch):
    """New receivers answer as those of release 1.0.0 do: they find no structure."""
    plain = analyze_matrix(create_matrices(World(0, 1))[0])
    monkeypatch.setattr(
        pursuit, "analyze_matrix", lambda item, _: plain._replace(matrix=prepare_matrix(item))
    )


def solve_noisy_sub_band_with_plain_terms(monkeypatch, world, noise_db):
    hide_structure(monkeypatch)
    matrices, generator = create_matrices(world), np.random.default_rng(0)
    frame = generator.standard_normal(matrices.shape[:2])
    frame[:, ::4] *= 10 ** (noise_db / 20)
    frame += np.einsum(
        "lmk,lk->lm", matrices[:, :, ::500], generator.normal(0, 20, (len(frame), 9))
    )
    return Fleet(matrices).solve(np.float32(frame)).occupancy


def test_plan_stays_small_if_a_whole_sub_band_stands_out(monkeypatch):
    sizes, forecast_paths = [], planner.forecast_paths

    def record_size(criterion, model, *arguments):
        sizes.append(len(model.candidates))
        return forecast_paths(criterion, model, *arguments)

    monkeypatch.setattr(planner, "forecast_paths", record_size)
    solve_noisy_sub_band_with_plain_terms(monkeypatch, World(1, 120, "sub-band"), 6)
    assert 128 <= max(sizes) <= 128 + 3 * 63


def test_limit_is_unknown_if_coherent_receivers_do_not_report_their_worst_channel(monkeypatch):
    result = solve_noisy_sub_band_with_plain_terms(monkeypatch, World(1, 48, "sub-band"), 0)
    assert (len(result.channels), result.saturated, result.detection_limit_db) == (9, True, None)


def test_limit_of_a_partly_upgraded_fleet_counts_only_on_the_receivers_that_report(monkeypatch):
    matrices = create_matrices(World(1, 48, "filtered", channel_count=1024))
    generator = np.random.default_rng(0)
    frame = np.einsum("lmk,lk->lm", matrices[:, :, ::200], generator.normal(0, 100, (48, 6)))
    frame = np.float32(frame + generator.standard_normal(frame.shape))
    fleet = Fleet(matrices)
    upgraded_db = fleet.solve(frame).occupancy.detection_limit_db
    hide_structure(monkeypatch)
    fleet.pursuits[16:] = Fleet(matrices[16:]).pursuits
    assert fleet.solve(frame).occupancy.detection_limit_db > upgraded_db + 3


def test_strong_hopper_does_not_end_the_covariance_method():
    generator, matrices = np.random.default_rng(6), create_matrices(World(0, 48))
    carriers, hops = np.split(generator.permutation(4096), [100])
    gains = 10 ** (generator.normal(generator.uniform(20, 30, 100), 8, (48, 100)) / 20)
    frames = generator.standard_normal((70, 48, 64))
    for index, frame in enumerate(frames):
        amplitudes = gains * generator.standard_normal(gains.shape)
        frame += np.einsum("lmk,lk->lm", matrices[:, :, carriers], amplitudes)
        frame += matrices[:, :, hops[index]] * generator.normal(0, 3000 * (index >= 50), (48, 1))
    solutions = Fleet(matrices).solve_stream(np.float32(frames))
    assert all(item.occupancy.is_covariance for item in solutions[45:])


def test_correlated_columns_in_any_order_list_no_idle_channel():
    """The channel between two carriers in phase wins, and no rule names its partners."""
    world, generator = World(1, 48, "filtered", channel_count=1024), np.random.default_rng(0)
    matrices = create_matrices(world)
    frame = matrices[:, :, [100, 102]].sum(axis=2) * generator.normal(0, 30, (48, 1))
    frame += generator.standard_normal(frame.shape)
    order = generator.permutation(1024)
    ordered, shuffled = (
        Fleet(item).solve(np.float32(frame)).occupancy for item in (matrices, matrices[:, :, order])
    )
    if ordered.channels != (100, 102):
        raise RuntimeError(f"with partner rules, the map lists {ordered.channels}")
    assert set(order[list(shuffled.channels)]) <= {100, 102}
