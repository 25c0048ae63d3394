"""An on-disk cache of Numba kernels that notices a change in any source that they depend on.

Numba's own `cache=True` compares only the file that defines a kernel, although the machine code
also contains the callees and constants of other files. After an upgrade in place it would load the
old code. It names its cache files after the function, so a digest in the name separates versions.
See journal/decisions/operations/kernel-cache.md.
"""

import ast
import hashlib
import inspect
import pickle
import sys
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from typing import Any

from numba import njit
from numba.core.caching import FunctionCache, IndexDataCacheFile
from numba.core.runtime import rtsys
from numba.core.serialize import dumps

CACHED_KERNELS: list[Any] = []
"""Those of the modules that have been imported."""


class _ChecksummedFile:
    """Stores each entry with its key and a checksum, because Numba runs whatever code it reads.

    The key detects an index that names another signature's file, after damage or concurrent saves.
    """

    def __init__(self, file: IndexDataCacheFile) -> None:
        self._file = file

    def flush(self) -> None:
        self._file.flush()

    def save(self, key: Any, data: Any) -> None:
        payload = dumps((key, data))
        self._file.save(key, (hashlib.sha256(payload).digest(), payload))

    def load(self, key: Any) -> Any:
        match self._file.load(key):
            case (checksum, payload) if checksum == hashlib.sha256(payload).digest():
                saved_key, data = pickle.loads(payload)
                if saved_key == key:
                    return data
        return None


class _KernelCache(FunctionCache):  # type: ignore[misc]
    """A damaged or unwritable cache only costs a compilation."""

    _cache_file: Any

    def __init__(self, function: Callable[..., Any]) -> None:
        super().__init__(function)
        self._cache_file = _ChecksummedFile(self._cache_file)

    def load_overload(self, signature: Any, context: Any) -> Any:
        """Load without importing the compiler, which delays a restart. A miss imports it."""
        rtsys.initialize(context)
        try:
            return self._load_overload(signature, context)
        except Exception:  # Numba does not sync its files, and unpickling damage raises any type.
            with suppress(OSError):
                self.flush()
            return None

    def save_overload(self, signature: Any, result: Any) -> None:
        with suppress(Exception):  # It also unpickles the index, which `flush` may have left.
            self._save_overload(signature, result)


def compile_cached(**options: Any) -> Callable[[Callable[..., Any]], Any]:
    """Return a decorator to use in place of `njit(cache=True, **options)`."""

    def decorate(function: Callable[..., Any]) -> Any:
        function.__qualname__ += f"_{compute_source_digest(function.__module__)}"
        kernel = njit(no_cfunc_wrapper=True, **options)(function)
        with suppress(RuntimeError):  # No cache directory is writable.
            kernel._cache = _KernelCache(function)
        CACHED_KERNELS.append(kernel)
        return kernel

    return decorate


def has_writable_cache(kernel: Any) -> bool:
    return isinstance(kernel._cache, _KernelCache)


def needs_compilation(kernel: Any) -> bool:
    """Return whether `kernel` has a writable cache without any entry for its current source."""
    if not has_writable_cache(kernel):
        return False
    try:
        return not kernel._cache._cache_file._file._load_index()
    except Exception:  # As in `load_overload`.
        return True


@cache
def compute_source_digest(module_name: str) -> str:
    """Hash a module's source and, recursively, its top-level imports from the same package."""
    source = inspect.getsource(sys.modules[module_name])
    package = module_name.partition(".")[0]
    digests = [
        compute_source_digest(name)
        for name in _list_imports(source)
        if name.startswith(f"{package}.") and name in sys.modules
        if not hasattr(sys.modules[name], "__path__")  # An `__init__.py` here defines nothing.
    ]
    return hashlib.sha256("".join([source, *digests]).encode()).hexdigest()[:16]


def _list_imports(source: str) -> list[str]:
    """Return the absolute names that `source` imports. Some name attributes, not modules."""
    names = []
    for statement in ast.parse(source).body:
        if isinstance(statement, ast.Import):
            names += [alias.name for alias in statement.names]
        elif isinstance(statement, ast.ImportFrom) and statement.module:
            names += [statement.module, *(f"{statement.module}.{a.name}" for a in statement.names)]
    return names
