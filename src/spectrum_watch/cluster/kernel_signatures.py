"""The argument types of each role's kernels, which let them compile without being called.

`make kernel-signatures` rewrites `kernel_signatures.jsonl` from what loading each role compiles.
An outdated entry only costs time: its kernel then compiles at its first call.
"""

import sys
from pathlib import Path
from pkgutil import resolve_name
from typing import Any

import msgspec
import numpy as np
from numba import from_dtype, typeof, types

from spectrum_watch.cluster.nodes import load_role
from spectrum_watch.configuration import Role
from spectrum_watch.recovery.kernel_cache import CACHED_KERNELS

PATH = Path(__file__).with_suffix(".jsonl")
KERNEL_ROLES = Role.RECEIVER, Role.AGGREGATOR, Role.SOLVER, Role.COORDINATOR

_PLAIN_TYPES = {
    str(item): item
    for item in (*types.number_domain, types.boolean, *map(typeof, (b"", bytearray(), None)))
}


class Entry(msgspec.Struct):
    kernel: str
    """MODULE:NAME."""
    roles: list[Role]
    arguments: list[Any]


def read_entries() -> list[Entry]:
    return msgspec.json.Decoder(Entry).decode_lines(PATH.read_bytes())


def decode_type(description: Any) -> Any:
    match description:
        case ["array", element, dimension_count, layout, is_mutable]:
            return types.Array(decode_type(element), dimension_count, layout, not is_mutable)
        case ["tuple", class_name, *members]:
            python_class = class_name and resolve_name(class_name)
            return types.BaseTuple.from_types(list(map(decode_type, members)), python_class)
        case ["record", str(dtype_name)]:
            return from_dtype(resolve_name(dtype_name))
        case ["record", fields]:
            return from_dtype(np.dtype(list(map(tuple, fields))))
    return _PLAIN_TYPES[description]


def encode_type(numba_type: Any) -> Any:
    if isinstance(numba_type, types.Array):
        element = encode_type(numba_type.dtype)
        return ["array", element, numba_type.ndim, numba_type.layout, numba_type.mutable]
    if isinstance(numba_type, types.BaseTuple):
        python_class = getattr(numba_type, "instance_class", None)
        class_name = python_class and f"{python_class.__module__}:{python_class.__qualname__}"
        return ["tuple", class_name, *map(encode_type, numba_type)]
    if isinstance(numba_type, types.Record):  # By name, so that a new field outdates no entry.
        names = (
            f"{module_name}:{name}"
            for module_name, module in list(sys.modules.items())
            if module_name.startswith("spectrum_watch.")
            for name, value in vars(module).items()
            if isinstance(value, np.dtype) and value.names and from_dtype(value) == numba_type
        )
        return ["record", min(names, default=None) or list(map(list, numba_type.dtype.descr))]
    return str(numba_type)


def _list_entries(role: Role) -> list[Entry]:
    """Call this in a fresh process."""
    load_role(role)
    return [
        Entry(f"{kernel.__module__}:{kernel.__name__}", [role], list(map(encode_type, signature)))
        for kernel in CACHED_KERNELS
        for signature in kernel.signatures
    ]


def generate_entries() -> list[Entry]:
    """The kernels must be cached, since compiling one also gives its callees a signature."""
    from multiprocessing import get_context

    entries: dict[tuple[str, str], Entry] = {}
    with get_context("spawn").Pool(1, maxtasksperchild=1) as pool:
        for role in KERNEL_ROLES:
            for entry in pool.apply(_list_entries, (role,)):
                merged = entries.setdefault((entry.kernel, str(entry.arguments)), entry)
                merged.roles = sorted({*merged.roles, role})
    return [entries[key] for key in sorted(entries)]


def write_entries() -> None:
    PATH.write_bytes(msgspec.json.Encoder().encode_lines(generate_entries()))
