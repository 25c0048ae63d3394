"""One receiver's side of the fusion: answer queries from its own matrix and measurements."""

import contextlib
import math
import mmap
import re
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.errors import ProtocolError
from spectrum_watch.recovery.coherence import compute_sketch_codes
from spectrum_watch.recovery.covariance.answers import compute_storage_size
from spectrum_watch.recovery.covariance.model import view_model
from spectrum_watch.recovery.dependence import compute_dependence_code, is_unstructured
from spectrum_watch.recovery.kernels.answers import KernelArguments as KernelArguments
from spectrum_watch.recovery.kernels.answers import (
    compute_max_answer_size,
    compute_workspace_size,
    write_answer,
)
from spectrum_watch.recovery.kernels.proposals import (
    compute_scan_size,
    get_packed_shape,
    pack_columns,
)
from spectrum_watch.recovery.query import MAX_COARSE_CODE, MAX_SKETCH_COUNT
from spectrum_watch.recovery.receiver_levels import encode_front_end
from spectrum_watch.recovery.structure import analyze_matrix

LOCAL_STEP_COUNT = 3
OUTPUT_HEADROOM_BYTES = 1 << 16

_HUGE_PAGE_SIZE = 2 << 20
_CACHE_LINE_SIZE = 64
# The most significant byte of a float32 with an all-ones exponent is 0x7F or 0xFF.
_LARGE_EXPONENT = re.compile(rb"[\x7f\xff]")


def is_valid_measurement(measurement: bytes) -> bool:
    """Return whether little-endian float32 values are all finite and not all zero."""
    high_bytes = measurement[3::4]
    if high_bytes.strip(b"\x00\x80") and not _LARGE_EXPONENT.search(high_bytes):
        return True
    values = np.frombuffer(measurement, "<f4")
    return bool(np.isfinite(values).all() and values.any())


class LocalPursuit:
    """Holds one receiver's prepared matrix. Only its covariance models change between calls."""

    def __init__(
        self,
        matrix: NDArray[np.float32],
        step_count: int = LOCAL_STEP_COUNT,
        codes: NDArray[np.uint8] | None = None,
    ) -> None:
        """`codes`, which are slow to compute, are those of an instance with the same `matrix`."""
        skips_search = codes is not None and is_unstructured(codes.item(-1, 0))
        prepared, structure, self.defect = analyze_matrix(matrix, skips_search)
        """With a defect, the matrix may serve stored measurements, but no new ones."""
        self.shape = prepared.shape
        channel_count, projection_count = prepared.columns.shape
        packed_shape = get_packed_shape(channel_count, projection_count)
        sizes = [
            prepared.columns.nbytes,
            4 * math.prod(packed_shape),
            (channel_count + 1) * MAX_SKETCH_COUNT,
            8 * compute_workspace_size(projection_count),
            2 * compute_scan_size(channel_count, projection_count),
            8 * compute_storage_size(channel_count, projection_count),
        ]
        output_size = compute_max_answer_size(channel_count) + OUTPUT_HEADROOM_BYTES
        buffers = _allocate_huge_pages(sizes, output_size)
        columns, packed, code_bytes, workspace, scan_workspace, storage, output = buffers
        exact = columns.view(np.float32).reshape(prepared.columns.shape)
        exact[:] = prepared.columns
        self.matrix = replace(prepared, columns=exact)
        nibbles = packed.view(np.int32).reshape(packed_shape)
        pack_columns(exact, nibbles)
        # The kernels multiply by it from the left.
        whitening = np.empty((0, 0)) if prepared.whitening is None else prepared.whitening.T.copy()
        self.codes = code_bytes.reshape(-1, MAX_SKETCH_COUNT)
        """Each channel's sketches, and then a row with the dependence and the front end's code."""
        if codes is None:
            self.codes[:-1] = compute_sketch_codes(exact)
            dependence = compute_dependence_code(exact, prepared.whitening, structure)
            self.codes[-1] = MAX_COARSE_CODE if self.defect else dependence
        else:
            self.codes[:] = codes
        self._calibration_db = math.nan
        self.set_calibration(0.0)
        self.kernel_arguments: KernelArguments = (
            exact, nibbles, whitening, structure, self.codes, step_count,
            workspace.view(np.float64), scan_workspace.view(np.int16), storage.view(np.float64),
        )  # fmt: skip
        live_model = view_model.py_func(storage.view(np.float64), channel_count, projection_count)
        self.precision: NDArray[np.float64] = live_model.precision
        """A view of the live covariance model's C⁻¹. It is zero until a covariance query."""
        self.output = output
        """Scratch space with room for any answer after `OUTPUT_HEADROOM_BYTES`."""

    def set_calibration(self, calibration_db: float) -> None:
        """Set what converts this receiver's levels to dBm. Every later answer states it."""
        if calibration_db != self._calibration_db:
            self._calibration_db = calibration_db
            code = encode_front_end(self.matrix, self.codes, calibration_db)
            self.codes[-1, 1:3] = code & 255, code >> 8

    def answer_query(self, query: bytes, measurement: bytes) -> bytes:
        """Answer one encoded query from M little-endian float32 values."""
        size = -1
        if len(query) % 2 == len(measurement) % 4 == 0:
            # Read-only arrays would need a second compilation of the receiver's kernels.
            words = np.frombuffer(bytearray(query), np.uint16)
            values = np.frombuffer(bytearray(measurement), np.float32)
            size = write_answer(words, values, self.kernel_arguments, self.output)
        if size < 0:
            raise ProtocolError(
                f"the query ({len(query)} bytes) is malformed, or the measurement "
                f"({len(measurement)} bytes) is invalid"
            )
        return self.output[:size].tobytes()


def _allocate_huge_pages(sizes: list[int], tail_size: int) -> list[NDArray[np.uint8]]:
    """Return aligned buffers of `sizes` in huge pages, followed by one of `tail_size`.

    A receiver runs with cold caches, where a TLB miss per column costs more than its arithmetic.
    Only the start of the tail is normally touched, so the rest of it takes no memory.
    """
    padded_sizes = [size + -size % _CACHE_LINE_SIZE for size in sizes]
    huge_size = sum(padded_sizes) + -sum(padded_sizes) % _HUGE_PAGE_SIZE
    mapping = mmap.mmap(-1, _HUGE_PAGE_SIZE + huge_size + tail_size, flags=mmap.MAP_PRIVATE)
    memory = np.frombuffer(mapping, np.uint8)
    offset = -memory.ctypes.data % _HUGE_PAGE_SIZE
    # Huge pages are an optimisation that some kernels lack. A small matrix would waste one.
    if 4 * sum(sizes) >= _HUGE_PAGE_SIZE:
        with contextlib.suppress(AttributeError, OSError):
            mapping.madvise(mmap.MADV_HUGEPAGE, offset, huge_size)
    buffers = []
    for size, padded_size in zip([*sizes, tail_size], [*padded_sizes, 0], strict=True):
        buffers.append(memory[offset : offset + size])
        offset += padded_size
    return buffers
