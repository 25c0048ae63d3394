import numpy as np
import pytest

from benchmarks.worlds import World, create_matrix
from spectrum_watch.coordinator.similarity import SimilarityIndex
from spectrum_watch.recovery.matrix import compute_fingerprint

KINDS = {
    "gaussian": lambda entries: entries,
    "signs": np.sign,
    "binary": lambda entries: np.float32(entries > 0) + np.float32(1e-3),
    "positive": np.abs,
    "filtered": lambda entries: entries.cumsum(axis=1),
    "circulant": lambda entries: np.stack(
        [np.roll(entries[:, 0], shift, axis=1) for shift in range(entries.shape[1])], axis=1
    ),
}


def generate_entries(*shape, seed=0):
    return np.random.default_rng(seed).standard_normal(shape, np.float32)


def create_index(matrices):
    index = SimilarityIndex()
    for receiver_id in np.random.default_rng(0).permutation(len(matrices)).tolist():
        index.add_fingerprint(receiver_id, compute_fingerprint(matrices[receiver_id]))
    return index


@pytest.mark.parametrize("error", [0, 0.03, 0.3])
@pytest.mark.parametrize("kind", KINDS)
def test_copies_with_calibration_errors_are_duplicates(kind, error):
    matrices = np.tile(KINDS[kind](generate_entries(4, 32, 256)), (5, 1, 1))
    matrices *= 1 + error * generate_entries(*matrices.shape, seed=1)
    matrices[-1] *= -1
    assert create_index(matrices).find_duplicates(2**20 - 1) == 2**20 - 2**4


@pytest.mark.parametrize(
    ("kind", "shape"), [*((kind, (32, 256)) for kind in KINDS), ("gaussian", (8, 16))]
)
def test_independent_matrices_are_not_duplicates(kind, shape):
    assert create_index(KINDS[kind](generate_entries(400, *shape))).find_duplicates(2**400 - 1) == 0


@pytest.mark.parametrize("shape", [(8, 9), (8, 12), (8, 24), (16, 128)], ids=str)
@pytest.mark.parametrize("kind", ["gaussian", "signs", "positive"])
def test_independent_matrices_of_a_tiny_band_are_not_duplicates(kind, shape):
    assert create_index(KINDS[kind](generate_entries(400, *shape))).find_duplicates(2**400 - 1) == 0


@pytest.mark.parametrize("shape", [(16, 64), (128, 512)], ids=str)
@pytest.mark.parametrize("family", ["sub-band", "filtered", "mirrored"])
def test_independent_matrices_with_a_common_structure_are_not_duplicates(family, shape):
    world = World(9, matrix_family=family, projection_count=shape[0], channel_count=shape[1])
    matrices = [create_matrix(world, receiver_id) for receiver_id in range(40)]
    assert create_index(matrices).find_duplicates(2**40 - 1) == 0


@pytest.mark.parametrize("shape", [(64, 128), (64, 256), (32, 256), (64, 4096)], ids=str)
@pytest.mark.parametrize("values", [(1,), (-1, 1)], ids=str)
def test_independent_matrices_with_one_entry_per_column_are_not_duplicates(values, shape):
    generator, (row_count, channel_count) = np.random.default_rng(0), shape
    rows = generator.permuted(np.tile(np.arange(channel_count) % row_count, (48, 1, 1)), axis=2)
    matrices = (rows == np.arange(row_count)[:, None]) * generator.choice(
        np.float32(values), rows.shape
    )
    assert create_index(matrices).find_duplicates(2**48 - 1) == 0


@pytest.mark.parametrize(
    "shape", [(16, 128, 2), (64, 512, 8), (128, 512, 8), (256, 512, 2)], ids=str
)
@pytest.mark.parametrize("layout", ["adjacent", "shuffled", "overlapping"])
@pytest.mark.parametrize("kind", ["binary", "positive"])
def test_only_a_copy_is_a_duplicate_among_non_negative_sub_band_matrices(kind, layout, shape):
    row_count, channel_count, band_count = shape
    first_rows, height = (
        np.arange(channel_count) * row_count // channel_count,
        row_count // band_count,
    )
    if layout != "overlapping":
        first_rows -= first_rows % height
    if layout == "shuffled":
        np.random.default_rng(0).shuffle(first_rows)
    matrices = KINDS[kind](generate_entries(12, row_count, channel_count) + 0.5)
    matrices *= (np.arange(row_count)[:, None] - first_rows) % row_count < height
    matrices[-1] = matrices[0] * (1 + 0.2 * generate_entries(row_count, channel_count, seed=1))
    assert create_index(matrices).find_duplicates(2**12 - 1) == 2**11


def test_correlated_matrices_of_a_small_band_are_duplicates():
    matrices = generate_entries(32, 16, 128)
    matrices[16:] = 0.75 * matrices[:16] + (1 - 0.75**2) ** 0.5 * matrices[16:]
    assert create_index(matrices).find_duplicates(2**32 - 1) == 2**32 - 2**16


@pytest.mark.parametrize("kind", KINDS)
def test_copies_with_other_rows_or_column_signs_are_duplicates(kind):
    matrix, other = KINDS[kind](generate_entries(2, 32, 256))
    rotation = np.linalg.qr(generate_entries(32, 32, seed=1))[0]
    signs = np.sign(generate_entries(256, seed=2))
    for copy in (matrix[::-1], rotation @ matrix, matrix * signs):
        assert create_index([matrix, other, copy]).find_duplicates(0b111) == 0b100


def test_only_the_given_receivers_count_and_a_new_matrix_clears_a_duplicate():
    first, second, third = generate_entries(3, 32, 256)
    index = create_index([first] * 3)
    assert [index.find_duplicates(item) for item in (0b111, 0b110, 0b100)] == [0b110, 0b100, 0]
    index.add_fingerprint(0, compute_fingerprint(second))
    assert index.find_duplicates(0b111) == 0b100
    index.add_fingerprint(2, compute_fingerprint(third))
    assert index.find_duplicates(0b111) == 0
