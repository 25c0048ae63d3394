# Independent non-negative sub-band matrices were excluded as copies

**Found by** an independent tester (a model). With 0/1 or positive entries in common sub-bands, up to all but one of the
receivers were `invalid`, so frames had no map.

**Cause.** The entry hash removed only each row's mean. Such matrices also share the mean of each sub-band, which
correlates them by up to 0.8.

**Fix.** The hash first removes each entry's mean over the columns that use the same other rows, and then over blocks
of 16 adjacent columns, for sub-bands that overlap. Hashing the whitened matrix was rejected: it amplifies a filtered
copy's calibration errors. Six kinds of entries in up to 16 sub-bands, from 16 × 128 to 256 × 1,024, gave no false
duplicate and missed no copy.

**Cost.** Two matrix products when a matrix is loaded. Fingerprints are not stored.

**Test.** `test_only_a_copy_is_a_duplicate_among_non_negative_sub_band_matrices` in `tests/coordinator/test_similarity.py`.
