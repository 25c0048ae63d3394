"""Converts a receiver's data directory from format versions 1 and 2.

Version 1 had one matrix, and two files of slots (CRC-32 without a seed, frame, values). They are
copied to the log, then the matrix's header is rewritten, and then they are emptied. An interrupted
run is completed by the next one.

A version 2 log had each frame at a fixed position of a block, with no revision. That is a valid
version 3 log, whose additional slots are all of closed frames. Only the headers change, so that an
older release refuses the directory instead of misreading it.
"""

import hashlib
import logging
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

from spectrum_watch.configuration import Configuration
from spectrum_watch.migrations.receiver_state import convert_disputed_runs
from spectrum_watch.receiver.data_files import (
    FORMAT_VERSION,
    GENERATION_FILES,
    LOG_FILE,
    Files,
    Write,
    encode_matrix_header,
    format_owner,
    read_matrix,
)
from spectrum_watch.receiver.disk import DataDirectory
from spectrum_watch.receiver.measurement_log import MeasurementLog, iterate_slots
from spectrum_watch.recovery.pursuit import is_valid_measurement

VERSION_1_LOG_FILES = ("measurements-0", "measurements-1")


logger = logging.getLogger(__name__)


def migrate_receiver_data(configuration: Configuration, receiver_id: int, path: Path) -> None:
    """Raise `OSError` if measurements of version 1 remain, which the receiver would not find."""
    with closing(DataDirectory(path, VERSION_1_LOG_FILES)) as directory:
        try:
            for writes in iterate_steps(configuration, receiver_id, directory.files):
                directory.perform_writes(writes)
        except OSError as error:
            message = f"cannot convert {path} to format version {FORMAT_VERSION}: {error}"
            if _has_version_1_log(directory.files):
                raise OSError(message) from None
            logger.warning("%s; the next start retries", message)


def iterate_steps(
    configuration: Configuration, receiver_id: int, files: Files
) -> Iterator[list[Write]]:
    """Yield lists of writes. Each must be durable before the next one is requested."""
    band, owner = configuration.band, format_owner(receiver_id, configuration.cluster_id)
    measurement_bytes = 4 * band.projection_count
    version_field = encode_matrix_header(owner, b"").partition(b",")[0]
    for names in GENERATION_FILES:
        is_copied = names.log == LOG_FILE and _has_version_1_log(files)
        if not is_copied and files.get(names.matrix, b"")[: len(version_field)] == version_field:
            continue
        matrix = read_matrix(files, names.matrix, owner, is_owner_verified=True)
        # Under a mistyped fixed key, the slots would seem damaged.
        if matrix is None or len(matrix.values) != measurement_bytes * band.channel_count:
            continue
        if is_copied and matrix.format_version == 1:
            yield _prepare_copy(files, measurement_bytes, hashlib.sha256(matrix.values).digest())
        # One digit changes, so a torn write leaves either header.
        yield [Write(names.matrix, 0, encode_matrix_header(owner, matrix.values))]
        if is_copied:
            yield [Write(name, 0, b"") for name in VERSION_1_LOG_FILES]
    if writes := convert_disputed_runs(files):
        yield writes


def read_version_1_log(files: Files, measurement_bytes: int) -> dict[int, bytes]:
    """Return the intact measurements, in ascending frame order."""
    measurements = {
        frame: values
        for name in VERSION_1_LOG_FILES
        for _, frame, values in iterate_slots(files.get(name, b"")[:], measurement_bytes, 0)
    }
    return dict(sorted(measurements.items()))


def _has_version_1_log(files: Files) -> bool:
    return any(len(files.get(name, b"")) for name in VERSION_1_LOG_FILES)


def _prepare_copy(files: Files, measurement_bytes: int, matrix_digest: bytes) -> list[Write]:
    stored = read_version_1_log(files, measurement_bytes)
    log = MeasurementLog(files, GENERATION_FILES[0], measurement_bytes, matrix_digest)
    if log.has_read_error:
        raise OSError(f"cannot read {LOG_FILE}, which receives the measurements of version 1")
    missing = {frame: item for frame, item in stored.items() if not log.index.find_extent(frame)}
    valid = {
        frame
        for frame, values in missing.items()
        if values != stored.get(frame - 1) and is_valid_measurement(values)
    }
    return log.prepare_writes(missing, valid, {}, len(stored))
