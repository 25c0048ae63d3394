"""Sub-bands that are weak or rotated, and partners that follow no rule."""

import numpy as np
import pytest

from benchmarks.fusion import Fleet
from benchmarks.ground_truth import FAMILIES, Conditions, create_matrices, judge_maps
from benchmarks.worlds import World
from spectrum_watch.errors import InputError
from spectrum_watch.recovery import structure
from spectrum_watch.recovery.pursuit import LocalPursuit
from spectrum_watch.recovery.query import Query
from spectrum_watch.recovery.reference import Reference
from spectrum_watch.recovery.structure import analyze_matrix
from spectrum_watch.simulation.dataset import Dataset


def create_family(family, size, channel_count, count=48, seed=0):
    world = World(seed, count, family, projection_count=size, channel_count=channel_count)
    return create_matrices(world)


def create_leaking_bands(size, channel_count, band_count, leakage, count=100):
    bands = np.arange(channel_count) * band_count // channel_count
    gains = np.where(np.arange(size)[:, None] % band_count == bands, 1, leakage)
    return np.float32(create_family("gaussian", size, channel_count, count) * gains)


def rotate_rows(values):
    """Return `values[receiver, row, any]` with another rotation at each receiver."""
    shape = len(values), values.shape[1], values.shape[1]
    return np.float32(np.linalg.qr(np.random.default_rng(1).standard_normal(shape)).Q @ values)


def shuffle_columns(matrices):
    return matrices[..., np.random.default_rng(2).permutation(matrices.shape[-1])]


def solve_frame(matrices, frame):
    channels = Fleet(matrices).solve(frame).occupancy.channels
    assert channels == Reference(matrices, thread_count=1).run(frame[None])[0].channels
    return channels


def solve_noisy_band(matrices, band_count, transform=np.float32):
    """Channel 7 is on, and the first sub-band has 20 dB more noise."""
    generator = np.random.default_rng(0)
    frame = generator.standard_normal((*matrices.shape[:2], 1))
    frame[:, ::band_count] *= 10
    frame += matrices[:, :, [7]] * generator.normal(0, 100, (len(matrices), 1, 1))
    return solve_frame(transform(matrices), transform(frame)[..., 0])


@pytest.mark.parametrize(
    ("size", "channel_count", "band_count", "leakage"),
    [(64, 512, 8, 0.6), (32, 128, 8, 0.3), (16, 256, 8, 0.1), (32, 64, 8, 0.1)],
)
def test_weak_or_small_sub_bands_list_no_idle_channel(size, channel_count, band_count, leakage):
    matrices = create_leaking_bands(size, channel_count, band_count, leakage)
    assert solve_noisy_band(matrices, band_count) == (7,)


@pytest.mark.parametrize(("band_count", "leakage"), [(8, 0.1), (2, 0.3)])
def test_rotated_sub_bands_list_no_idle_channel(band_count, leakage):
    matrices = create_leaking_bands(32, 512, band_count, leakage)
    assert solve_noisy_band(matrices, band_count, rotate_rows) == (7,)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/fusion/unrecognized-correlations.md"
)
def test_weak_rotated_sub_bands_of_a_small_band_are_refused_or_list_no_idle_channel():
    matrices = create_leaking_bands(32, 128, 8, 0.6)
    is_refused = any(analyze_matrix(item).defect for item in rotate_rows(matrices))
    assert is_refused or solve_noisy_band(matrices, 8, rotate_rows) == (7,)


@pytest.mark.parametrize("is_shuffled", [False, True])
def test_idle_channels_around_two_carriers_in_phase_are_not_listed(is_shuffled):
    """SOMP selects the channels 6 to 16 without 10 and 12, which fit the carriers together."""
    matrices, generator = create_family("filtered", 64, 128), np.random.default_rng(0)
    frame = matrices[:, :, [10, 12]].sum(axis=2) * generator.normal(0, 50, (48, 1))
    frame = np.float32(frame + generator.standard_normal(frame.shape))
    order = shuffle_columns(np.arange(128)) if is_shuffled else np.arange(128)
    assert set(order[list(solve_frame(matrices[:, :, order], frame))]) <= {10, 12}


@pytest.mark.parametrize(
    "conditions",
    [
        Conditions(
            World(seed, 48, family, channel_count=512), 8, (30, 40),
            sub_band_noise_db=6 * ("sub-band" in family), is_scrambled=True,
        )
        for seed in (0, 1)
        for family in ("filtered", "mirrored", "leaking-sub-band", "overlapping-sub-band")
    ],
)  # fmt: skip
def test_scrambled_matrices_list_the_carriers_and_nothing_else(conditions):
    verdict = judge_maps(conditions, 3)
    assert verdict.idle_count == verdict.missed_count == 0
    assert verdict.listed_count >= 0.9 * verdict.occupied_count > 0


@pytest.mark.parametrize(
    ("matrices", "cause"),
    [
        (shuffle_columns(create_family("filtered", 32, 512, 2)), "in no regular order"),
        (rotate_rows(create_leaking_bands(64, 2048, 8, 0.6, 2)), "cannot be separated"),
    ],
    ids=["partners", "sub-bands"],
)
def test_structure_that_cannot_be_corrected_is_refused(matrices, cause):
    with pytest.raises(InputError, match=f"receiver 0: .*{cause}"):
        Dataset(matrices, np.ones((1, *matrices.shape[:2]), np.float32), None).check_matrices()


@pytest.mark.parametrize("family", FAMILIES)
def test_no_known_family_is_refused(family):
    for seed, shape in enumerate([(16, 256), (32, 64), (32, 512), (64, 128), (64, 1024)]):
        for matrix in create_family(family, *shape, count=3, seed=seed):
            assert analyze_matrix(matrix).defect is None


@pytest.mark.parametrize("family", ["bernoulli", "binary", "circulant", "sparse", "heavy-tailed"])
@pytest.mark.parametrize("shape", [(16, 256), (16, 4096), (64, 512)])
def test_families_without_sub_bands_are_accepted_in_any_basis(family, shape):
    for matrix in rotate_rows(create_family(family, *shape, count=4)):
        analysis = analyze_matrix(matrix)
        assert analysis.defect is None
        assert family != "bernoulli" or not len(analysis.structure.partners)


def test_emitter_on_one_of_two_equal_columns_lists_no_idle_channel():
    matrices, generator = create_family("gaussian", 64, 512), np.random.default_rng(0)
    matrices[:, :, 30] = matrices[:, :, 400]
    frame = matrices[:, :, 400] * generator.normal(0, 30, (48, 1))
    result = Fleet(matrices).solve(np.float32(frame + generator.standard_normal((48, 64))))
    assert (result.occupancy.channels, result.occupancy.detection_limit_db) == ((), None)


@pytest.mark.parametrize(
    "matrix",
    [
        shuffle_columns(create_family("filtered", 64, 256, 1))[0],
        shuffle_columns(create_family("filtered", 32, 512, 1))[0],
        rotate_rows(create_leaking_bands(32, 512, 4, 0.1, 1))[0],
        rotate_rows(create_leaking_bands(64, 2048, 8, 0.7, 1))[0],
        create_leaking_bands(64, 512, 8, 0.6, 1)[0],
    ],
)
def test_restart_finds_the_same_structure(matrix):
    first = LocalPursuit(matrix)
    second = LocalPursuit(matrix, codes=first.codes)
    arguments = Query((3, 4, 5)).encoded, matrix[:, :9].sum(axis=1).tobytes()
    assert second.defect == first.defect
    assert second.answer_query(*arguments) == first.answer_query(*arguments)
    for index in 0, 3:  # The columns and the structure.
        np.testing.assert_equal(second.kernel_arguments[index], first.kernel_arguments[index])


def test_restart_with_independent_entries_repeats_no_search(monkeypatch):
    matrix = create_family("gaussian", 64, 4096, 1)[0]
    codes = LocalPursuit(matrix).codes
    for name in "find_band_rotation", "find_row_bands", "find_irregular_pairs":
        monkeypatch.delattr(structure, name)
    assert LocalPursuit(matrix, codes=codes).defect is None
