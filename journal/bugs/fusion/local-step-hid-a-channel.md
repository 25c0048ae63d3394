# A local step hid a strong channel whose column has copies

**Found by** a tester (a model) on a running cluster, and by a developer (a model) offline. With ±1 matrices of 8 rows, a carrier
that every receiver heard was missing from 100 of 100 `ok` maps. With one entry per column at M = 64, an emitter that 4 of 100
receivers heard was missing from 9 of 12.

**Cause.** A local pursuit step removes the best column, and only that channel kept its correlation. Where the emitter's column had
a copy, each receiver picked another one, and the emitter got no vote. Scans with local steps do not count for coherent matrices,
but a query without candidates has no sketches, and copies that differ between receivers need not show in any.

**Fix.** Every channel that is large enough for a step keeps its correlation, unless a later one is larger. Disabling the steps for a
matrix with many similar columns was tried first. It missed matrices in which only the occupied columns have copies.

**Cost.** One pass over the correlations per step: about 0.2 µs in a scan of 11 µs with two steps, and nothing without a step.

**Tests.** In `tests/recovery/test_bound_premises.py`: `test_local_emitter_is_listed_with_one_entry_per_column`,
`test_strong_carrier_is_listed_with_8_rows_of_signs` and `test_local_step_keeps_the_proposals_of_the_removed_columns_copies`.
