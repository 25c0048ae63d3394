"""Scenarios are reproducible, and a malformed dataset is refused with its cause."""

from pathlib import Path

import numpy as np
import pytest

from spectrum_watch.errors import InputError
from spectrum_watch.simulation.dataset import Dataset, write_dataset
from spectrum_watch.simulation.scenarios import SCENARIOS, RadioArray, Scenario

RADIOS = RadioArray(Scenario("equal", 1, 16, 128), range(12))


@pytest.fixture
def directory(tmp_path):
    write_dataset(tmp_path / "dataset", RADIOS, 3, lambda _: None)
    return tmp_path / "dataset"


def set_entries(array, index, value):
    array[index] = value
    return array


@pytest.mark.parametrize("name", SCENARIOS)
def test_measurements_do_not_depend_on_how_radios_are_grouped(name):
    scenario = Scenario(name, 3, 16, 1024)
    whole, part = RadioArray(scenario, range(12)), RadioArray(scenario, [7, 11])
    np.testing.assert_array_equal(whole.matrices[[7, 11]], part.matrices)
    expected = whole.generate_measurements(10**11)[[7, 11]]
    np.testing.assert_array_equal(part.generate_measurements(10**11), expected)
    assert not np.array_equal(part.generate_measurements(10**11 + 1)[1], expected[1])


@pytest.mark.parametrize("name", ["dense-faulty", "dense-surge", "bursts"])
def test_measurements_do_not_depend_on_earlier_frames(name):
    scenario = Scenario(name, 3, 16, 256)
    radios = RadioArray(scenario, range(3))
    for frame in range(0, 4000, 397):
        expected = RadioArray(scenario, range(3)).generate_measurements(frame)
        np.testing.assert_allclose(radios.generate_measurements(frame), expected, rtol=1e-6)


def test_written_dataset_loads_and_is_never_overwritten(directory):
    with pytest.raises(InputError, match="not an empty directory"):
        write_dataset(directory, RADIOS, 1, lambda _: None)
    dataset = Dataset.load(directory)
    dataset.check_matrices()
    np.testing.assert_array_equal(dataset.measurements[2], RADIOS.generate_measurements(2))
    assert set(np.flatnonzero(dataset.occupancy[2])) == set(RADIOS.traffic.get_emitters(2).channels)


@pytest.mark.parametrize(
    ("name", "alter", "cause"),
    [
        ("matrices", lambda array: array.astype(float), "float64, expected float32"),
        ("matrices", lambda array: array[0], r"shape \[16, 128\], expected \[receivers, M, N\]"),
        ("matrices", lambda array: array.transpose(0, 2, 1), "must exceed projection_count"),
        ("matrices", lambda array: set_entries(array, (4, 0, 9), np.nan), "receiver 4: column 9"),
        ("matrices", lambda array: set_entries(array, 5, 3 * array[2]), "receivers 2 and 5"),
        ("matrices", lambda array: set_entries(array, (6, 0), array[6, 1]), "dependent rows"),
        ("measurements", lambda array: array[:0], r"shape \[0, 12, 16\]"),
        ("measurements", lambda array: array[:, 1:], r"expected \[frames, 12, 16\]"),
        ("measurements", lambda array: array.astype(object), "cannot read"),
        ("occupancy", lambda array: array[1:], r"expected \[3, 128\]"),
    ],
)
def test_malformed_array_names_its_cause(directory, name, alter, cause):
    np.save(directory / f"{name}.npy", alter(np.load(directory / f"{name}.npy")))
    with pytest.raises(InputError, match=cause):
        Dataset.load(directory).check_matrices()


@pytest.mark.parametrize("size", [0, 5, 40, 500])
def test_truncated_file_is_named(directory, size):
    path = directory / "measurements.npy"
    path.write_bytes(path.read_bytes()[:size])
    with pytest.raises(InputError, match=r"cannot read .*measurements\.npy"):
        Dataset.load(directory)


@pytest.mark.parametrize(("old", "new"), [(b"}", b" "), (b"'<f4'", b"',f4'"), (b" 'sh", b"b'sh")])
def test_damaged_header_is_named(directory, old, new):
    path = directory / "measurements.npy"
    path.write_bytes(path.read_bytes().replace(old, new, 1))
    with pytest.raises(InputError, match=r"cannot read .*measurements\.npy"):
        Dataset.load(directory)


def test_dataset_can_be_written_to_the_working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_dataset(Path(), RADIOS, 3, lambda _: None)
    assert len(Dataset.load(Path()).measurements) == len(list(Path().iterdir())) == 3


def test_byte_order_and_memory_order_do_not_matter(directory):
    np.save(directory / "matrices.npy", np.asfortranarray(RADIOS.matrices.astype(">f4")))
    dataset = Dataset.load(directory)
    dataset.check_matrices()
    np.testing.assert_array_equal(dataset.matrices, RADIOS.matrices)
