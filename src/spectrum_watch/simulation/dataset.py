"""Datasets: a directory of `matrices.npy`, `measurements.npy` and optional `occupancy.npy`."""

import multiprocessing
import shutil
import tempfile
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

import numpy as np
from numpy.lib.format import open_memmap
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from spectrum_watch.cluster.capacity import count_cores
from spectrum_watch.coordinator.similarity import SimilarityIndex
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.bitmaps import iterate_bits
from spectrum_watch.recovery.matrix import compute_fingerprint
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.recovery.structure import analyze_matrix
from spectrum_watch.simulation.scenarios import RadioArray


@dataclass(frozen=True)
class Dataset:
    """The arrays are memory-mapped."""

    matrices: NDArray[np.float32]
    measurements: NDArray[np.float32]
    occupancy: NDArray[np.bool_] | None

    @classmethod
    def load(cls, directory: Path) -> Self:
        """Check types and shapes. `check_matrices` reads the contents."""
        matrices = _load_array(directory / "matrices.npy", np.float32, ("receivers", "M", "N"))
        receiver_count, projection_count, channel_count = matrices.shape
        Shape(projection_count, channel_count)
        measurements = _load_array(
            directory / "measurements.npy", np.float32, ("frames", receiver_count, projection_count)
        )
        occupancy = None
        if (path := directory / "occupancy.npy").exists():
            occupancy = _load_array(path, np.bool_, (len(measurements), channel_count))
        return cls(matrices, measurements, occupancy)

    def check_matrices(self) -> None:
        """Refuse a matrix that a receiver would refuse, and two receivers with one matrix."""
        index, count = SimilarityIndex(), len(self.matrices)
        # The analysis holds the GIL. Forked workers inherit the limit on BLAS threads.
        pool = ProcessPoolExecutor(min(count_cores(), count), multiprocessing.get_context("fork"))
        with threadpool_limits(1), pool:
            for item in enumerate(pool.map(_inspect_matrix, range(count), self.matrices)):
                index.add_fingerprint(*item)
        if duplicates := index.find_duplicates((1 << len(self.matrices)) - 1):
            second = next(iterate_bits(duplicates))
            first = next(
                other for other in range(second) if index.find_duplicates(1 << other | 1 << second)
            )
            raise InputError(
                f"matrices.npy: receivers {first} and {second} have nearly the same matrix; "
                "each receiver needs an independent one"
            )


def write_dataset(
    directory: Path, radios: RadioArray, frame_count: int, on_progress: Callable[[int], None]
) -> None:
    """Write frames 0 to `frame_count`. The files appear only when they are complete."""
    if directory.exists() and (not directory.is_dir() or any(directory.iterdir())):
        raise InputError(f"{directory} exists and is not an empty directory; choose another")
    receiver_count, projection_count, channel_count = radios.matrices.shape
    directory.mkdir(parents=True, exist_ok=True)
    size = radios.matrices.nbytes + frame_count * (
        4 * receiver_count * projection_count + channel_count
    )
    if size > (free := shutil.disk_usage(directory).free):
        raise InputError(f"the dataset needs {size:,} bytes, but {free:,} are free")
    with tempfile.TemporaryDirectory(prefix=".partial-", dir=directory) as temporary:
        draft = Path(temporary)
        open_memmap(draft / "matrices.npy", "w+", "<f4", radios.matrices.shape)[:] = radios.matrices
        measurements = open_memmap(
            draft / "measurements.npy", "w+", "<f4", (frame_count, receiver_count, projection_count)
        )
        occupancy = open_memmap(draft / "occupancy.npy", "w+", "?", (frame_count, channel_count))
        for frame in range(frame_count):
            measurements[frame] = radios.generate_measurements(frame)
            occupancy[frame, radios.traffic.get_emitters(frame).channels] = True
            on_progress(frame + 1)
        # Not one rename: `directory` may be a mount point or the shell's working directory.
        for path in sorted(draft.iterdir(), reverse=True):  # `matrices.npy` comes last.
            path.replace(directory / path.name)


def _inspect_matrix(receiver_id: int, matrix: NDArray[np.float32]) -> bytes:
    """Return its fingerprint, unless a receiver would refuse it."""
    try:
        if defect := analyze_matrix(matrix).defect:
            raise InputError(defect)
    except InputError as error:
        raise InputError(f"matrices.npy, receiver {receiver_id}: {error}") from None
    return compute_fingerprint(matrix)


def _load_array(path: Path, dtype: type[np.generic], shape: tuple[int | str, ...]) -> NDArray[Any]:
    """`shape` has a name for each axis that may have any nonzero size."""
    try:
        array = open_memmap(path, "r")
    except Exception as error:  # NumPy parses the header as Python, which raises many types.
        raise InputError(f"cannot read {path} as a .npy array: {error}") from None
    if array.dtype.type is not dtype:
        raise InputError(f"{path} has dtype {array.dtype}, expected {np.dtype(dtype)}")
    if array.ndim != len(shape) or not all(
        actual > 0 if isinstance(expected, str) else actual == expected
        for actual, expected in zip(array.shape, shape, strict=True)
    ):
        expected_text = ", ".join(map(str, shape))
        raise InputError(f"{path} has shape {list(array.shape)}, expected [{expected_text}]")
    return np.asarray(array)
