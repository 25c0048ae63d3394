# With a large fleet, two sub-bands could pass for independent columns

**Found by** a developer (a model), by reading. With 600 receivers, two common sub-bands and 1,672 channels, 12 of 15 maps
differed from SOMP offline, and listed 407 idle channels that SOMP did not.

**Cause.** A large fleet returns one sketch per candidate, and all columns of a sub-band have the same one: the sum of the
band's signs. For some channel counts that sum is near 0. The matrices then counted as incoherent, and the band as over-full.

**Fix.** Each channel's eight sketches are rotated by a pseudo-random offset, so a query's candidates use all sets of signs.

**Cost.** None.

**Test.** `test_one_sketch_per_candidate_detects_two_sub_bands` in `tests/recovery/test_coherent_matrices.py`.
