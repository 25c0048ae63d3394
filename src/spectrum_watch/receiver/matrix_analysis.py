"""A cache of the slow part of a matrix's analysis, which would be half of a restart. No I/O.

The file holds a SHA-256, the sketch codes and the fingerprint. The hash also covers the matrix and
the source of the analysis, so a damaged, foreign or outdated file is only a miss.
"""

import hashlib
from contextlib import suppress
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.receiver.data_files import Files, Write
from spectrum_watch.recovery.kernel_cache import compute_source_digest
from spectrum_watch.recovery.matrix import compute_fingerprint
from spectrum_watch.recovery.pursuit import LocalPursuit
from spectrum_watch.recovery.query import MAX_SKETCH_COUNT

_HASH_BYTES = 32
_VERSION = compute_source_digest(LocalPursuit.__module__)


class Analysis(NamedTuple):
    pursuit: LocalPursuit
    fingerprint: bytes
    writes: list[Write]
    """They store the analysis. Empty if it was read from the file."""


def load_analysis(
    files: Files, file_name: str, matrix: NDArray[np.float32], matrix_digest: bytes
) -> Analysis:
    """Read the analysis of `matrix`, whose values have `matrix_digest`, or else compute it."""
    key = f"{_VERSION} {matrix.shape} ".encode() + matrix_digest
    with suppress(OSError):
        data = files.get(file_name, b"")[:]
        checksum, payload = data[:_HASH_BYTES], data[_HASH_BYTES:]
        if checksum == hashlib.sha256(key + payload).digest():
            size = (matrix.shape[1] + 1) * MAX_SKETCH_COUNT
            codes = np.frombuffer(payload[:size], np.uint8).reshape(-1, MAX_SKETCH_COUNT)
            return Analysis(LocalPursuit(matrix, codes=codes), payload[size:], [])
    pursuit, fingerprint = LocalPursuit(matrix), compute_fingerprint(matrix)
    payload = pursuit.codes.tobytes() + fingerprint
    data = hashlib.sha256(key + payload).digest() + payload
    writes = [Write(file_name, 0, data), Write(file_name, len(data), b"")]
    return Analysis(pursuit, fingerprint, writes)
