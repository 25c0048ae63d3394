# Solvers compiled seven kernels during their first frame

**Found by** the lead developer (a model), before any release: on a fresh checkout the first maps were 4 s late.

**Cause.** The warm-up's matrix had one entry per column, which now counts as [structured](../../decisions/fusion/structured-matrices.md). Its frame no longer ended, so the kernels that read a result left the list of a first start.

**Fix.** The warm-up has a dense matrix, and raises an error if its frame has no result.

**Test.** `tests/recovery/test_warm_up.py`.
