# The cache of compiled kernels

**Problem.** Compiling a receiver's kernels takes about 20 s, so they are cached on disk. Numba
checks a cached kernel only against the file that defines it, but the machine code also holds the
callees and constants of other files. `express_kernel.py` contains `answer_queries`, and both
contain the constants of `query.py`. After an edit, or an upgrade in place with the systemd units'
persistent cache directory, a receiver could answer in an old format from its express path and in
the new one from its general path. A comment asked developers to touch the calling file. That had no
effect with Numba 0.68, which compares a hash of the content.

| Option | Result |
|---|---|
| All kernels in one file | The first design: 513 lines, and it still missed the constants and the express path |
| A cache directory per release | Not built: misses a developer's edits, and Numba falls back to the shared directory if it cannot write the new one |
| A digest of the whole package | Not built: any edit, even to the command line, would cost 20 s |
| A digest in the stamp of Numba's index | Not built: Numba writes the index before it overwrites the code, so a second process that starts in between would load the old code |
| A digest of the module and its imports in the function's name (kept) | Each version has its own files |

The price is that files of old versions stay in the cache directory. Deleting them is always safe.

The digest allowed the former `pursuit_kernel.py` to be split in three. The express path compiled to the same
sequence of 12,477 instructions before and after. Three queries took 7.95, 4.37 and 16.4 µs before
and 7.97, 4.41 and 16.7 µs after (best of four alternating runs, warm caches, a shared machine).

## Loading without the compiler

Numba imports its whole compiler before it looks in the cache. Skipping that took the loading of
the receiver role from 0.72–0.86 s to 0.60–0.74 s (four alternating runs). It uses two private
names, `_cache` and `_load_overload`, tried with Numba 0.61 and 0.68. If a release removes either,
`tests/recovery/test_kernel_cache.py` fails.
