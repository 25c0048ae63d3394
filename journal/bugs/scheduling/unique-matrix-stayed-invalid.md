# A receiver stayed `invalid` after its matrix had become unique

**Found by** an independent tester (a model). After the lower id of two receivers with one matrix had replaced it, about five maps still excluded the other as `invalid`.

**Cause.** An attempt fixed the presumed duplicates at its start, and only one without a quorum started again when they changed.

**Fix.** Any attempt does. **Cost:** one repeated attempt for each frame in flight at such a change.

**Test.** `test_receiver_is_valid_from_the_frame_in_which_its_matrix_is_unique` in `tests/coordinator/test_overload.py`.
