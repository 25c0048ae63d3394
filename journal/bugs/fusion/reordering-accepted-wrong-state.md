# A reordering accepted a state that SOMP never reaches

**Found by** an independent tester (a model). With two five-channel masts that 8 of 48 receivers each hear, 144
of 300 verified `ok` maps matched SOMP. A live cluster of 800 matched 175 of 200.

**Cause.** A reordering measured one subset of each size and interpolated the terms of all others. Under sharp
coverage it matters which channels are fitted, not how many: SOMP finishes one mast, and the other then masks itself.

**Fix.** Reorderings are gone; what no skip covers is measured step by step. A scan now rules out channels only at
its own state and at subsets, because an unfitted channel's masking has no bound. A term measured in a state
overrules a low vote, which random worlds showed to be missing. Verified progress carries into the next iteration,
so that queries repeat nothing.

**Cost.** Offline with 800 receivers, per frame, 0.2.0 and then this rule with 16-bit terms.
CPU times varied by a third between runs.

| Scenario | Iterations | Bytes | Receiver µs | Coordinator ms |
|---|---|---|---|---|
| `mixed` | 2.00, 2.02 | 355, 401 | 47, 53 | 1.4, 1.6 |
| `co-sited` | 2.70, 2.85 | 1,255, 1,400 | 71, 80 | 1.8, 2.4 |
| `overlapping` | 2.06, 2.04 | 742, 748 | 58, 59 | 1.7, 1.2 |
| `limit-20` | 2.97, 3.00 | 516, 901 | 55, 74 | 2.0, 1.8 |
| `co-sited`, costly round trips | 2.66, 3.30 | 2,818, 3,855 | 79, 117 | 3.0, 5.0 |
| `weak-hopping`, 100 receivers | 4.6, 7.6 | 5,940, 13,729 | 146, 337 | 4.4, 8.7 |

A sound reordering from pairwise second moments was considered, and not built: it needs about k²/2 more bytes.

**Tests.** `test_two_masts_with_sharp_coverage` and `test_random_world` in `tests/recovery/test_worlds.py`;
`test_measured_term_overrules_a_low_vote` in `tests/recovery/test_verifier.py`.
