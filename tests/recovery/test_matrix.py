import numpy as np
import pytest

from spectrum_watch.errors import InputError
from spectrum_watch.recovery.matrix import compute_fingerprint, prepare_matrix
from tests.recovery.support import create_matrices


@pytest.mark.parametrize("kind", ["gaussian", "signs", "binary", "positive"])
def test_fingerprint_ignores_column_scale_and_tells_matrices_apart(kind):
    matrices = create_matrices(2, 32, 256, kind)
    first, second = np.abs(matrices) if kind == "positive" else matrices
    scaled = first * 2 ** np.linspace(-20, 20, 256, dtype=np.float32).round()
    assert len(compute_fingerprint(first)) == 98
    assert compute_fingerprint(first) == compute_fingerprint(np.asfortranarray(scaled))
    assert compute_fingerprint(first) != compute_fingerprint(second)


@pytest.mark.parametrize(
    ("kind", "is_whitened"),
    [("gaussian", False), ("signs", False), ("binary", True), ("filtered", True)],
)
def test_only_correlated_rows_are_whitened(kind, is_whitened):
    prepared = prepare_matrix(create_matrices(1, 32, 1024, kind)[0] * np.float32(1e30))
    assert (prepared.whitening is not None) == is_whitened
    np.testing.assert_allclose(np.linalg.norm(prepared.columns, axis=1), 1, rtol=1e-6)
    assert np.linalg.cond(prepared.columns) < 1.5


@pytest.mark.parametrize(
    ("index", "value", "message"),
    [
        ((3, 17), np.nan, "column 17 .* non-finite"),
        ((3, 17), np.inf, "column 17 .* non-finite"),
        ((slice(None), 9), 0, "column 9 .* all zero"),
        (slice(0, 2), 1, "linearly dependent rows"),
    ],
)
def test_unusable_matrix_is_refused(index, value, message):
    matrix = create_matrices(1, 32, 256)[0]
    matrix[index] = value
    with pytest.raises(InputError, match=message):
        prepare_matrix(matrix)
