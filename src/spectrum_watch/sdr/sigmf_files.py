"""Finds the metadata and the dataset of one SigMF recording, in a directory or an archive."""

import io
import tarfile
import zipfile
from collections.abc import Callable, Iterable
from pathlib import Path, PurePosixPath
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.errors import InputError

METADATA_SUFFIX, DATASET_SUFFIX = ".sigmf-meta", ".sigmf-data"
ARCHIVE_SUFFIXES = (".sigmf", ".sigmf.gz", ".sigmf.xz", ".sigmf.zip")

Bytes = NDArray[np.uint8]


class RecordingFiles(NamedTuple):
    metadata: bytes
    dataset_name: str
    """Unless the metadata names another."""
    read_file: Callable[[str], Bytes | None]
    """Takes a name in the metadata's directory, and returns None if no file has it."""


def map_file(path: Path) -> Bytes:
    if not path.stat().st_size:
        raise InputError(f"{path} is empty")
    return np.asarray(np.memmap(path, np.uint8, "r"))


def find_recording_files(path: Path) -> RecordingFiles:
    """`path` names either file of a pair, their common stem, or an archive."""
    if path.name.lower().endswith(ARCHIVE_SUFFIXES):
        return _open_archive(path)
    if path.suffix == ".sigmf-collection":
        raise InputError("it is a collection; name one of its recordings")
    stem = path.name.removesuffix(METADATA_SUFFIX).removesuffix(DATASET_SUFFIX)
    if not (metadata_path := path.with_name(stem + METADATA_SUFFIX)).is_file():
        if stem == path.name and (archive_path := path.with_name(f"{stem}.sigmf")).is_file():
            return _open_archive(archive_path)
        raise InputError(f"{metadata_path} does not exist. Raw samples need --format")

    def read_file(name: str) -> Bytes | None:
        return map_file(path.parent / name) if (path.parent / name).is_file() else None

    return RecordingFiles(metadata_path.read_bytes(), stem + DATASET_SUFFIX, read_file)


def _open_archive(path: Path) -> RecordingFiles:
    def read_member(name: str) -> Bytes:
        if path.suffix.lower() == ".zip":
            with zipfile.ZipFile(path) as archive:
                return np.frombuffer(archive.read(name), np.uint8)
        if is_uncompressed and members[name].isreg() and not members[name].issparse():
            return map_file(path)[members[name].offset_data :][: members[name].size]
        with tarfile.open(path) as tar:
            stream = tar.extractfile(members[name])
            return np.frombuffer(stream.read() if stream else b"", np.uint8)

    if path.suffix.lower() == ".zip":
        with zipfile.ZipFile(path) as archive:
            names = archive.namelist()
    else:
        with tarfile.open(path) as tar:
            members = {member.name: member for member in tar}
            is_uncompressed = isinstance(tar.fileobj, io.BufferedReader)
        names = list(members)
    paths = {PurePosixPath(name): name for name in names}
    metadata_path = _select_metadata(paths)

    def read_file(name: str) -> Bytes | None:
        member_name = paths.get(metadata_path.parent / name)
        return None if member_name is None else read_member(member_name)

    metadata = read_member(paths[metadata_path]).tobytes()
    return RecordingFiles(metadata, metadata_path.stem + DATASET_SUFFIX, read_file)


def _select_metadata(paths: Iterable[PurePosixPath]) -> PurePosixPath:
    """macOS archives a file's attributes as another file, whose name has the prefix `._`."""
    found = [path for path in paths if path.suffix == METADATA_SUFFIX and path.name[:2] != "._"]
    if not found:
        raise InputError(f"it has no {METADATA_SUFFIX} file")
    if len(found) > 1:
        raise InputError(
            f"it has {len(found)} recordings, such as {found[0]} and {found[1]}; extract the "
            "archive and name one of them"
        )
    return found[0]
