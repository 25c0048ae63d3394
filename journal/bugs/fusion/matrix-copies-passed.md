# Copies of a matrix passed, and tiny independent ones did not

**Found by** an independent tester (a model): at 16 × 128, matrices correlated by 0.75 contributed, and independent ones
of tiny bands were excluded. So were 24 of 32 with one entry per column at 64 × 256, so that no frame got a map.
Copies with permuted rows or other column signs were a recorded limit.

**Cause.** A small matrix had a hash of only 128 bits, and one of under 128 entries a constant hash. Most sums of a
sparse one held only zeros. The hash also depended on each entry's position and sign, which no term does.

**Fix.** The entry hash always has 512 bits, and its limit allows for the chance correlation of small matrices. A
second hash covers the squared correlations between columns. Its first version took the sketches' signs, which
independent matrices behind the same filter largely share; it takes a low-order bit instead. That failed for sparse matrices,
whose sketches are integers, so both hashes first mix their values with a Hartley transform.

**Cost.** A fingerprint has 98 bytes instead of 64. A copy that is both transformed and changed by more than a few
percent still passes, as does a transformed one with N < 4M.

**Tests.** `tests/coordinator/test_similarity.py`.
