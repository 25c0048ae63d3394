# The simulated traffic's kernel was cached without a checksum

**Found by** a model that read the code. A truncated cache file made every import of the simulation fail.

**Cause.** `mix_bits` was a Numba ufunc with `cache=True`, so it bypassed the [checksummed cache](../../decisions/operations/kernel-cache.md).

**Fix.** It uses `compile_cached`. Every scenario's measurements are the same, bit for bit.

**Cost.** With an empty cache, it compiles once per array rank.

**Test.** `tests/simulation/test_traffic.py`.
