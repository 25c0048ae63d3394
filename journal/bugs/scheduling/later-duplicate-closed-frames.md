# A later duplicate matrix closed earlier frames

**Found by** an independent tester (a model). A copied matrix that ran for 4 s after an outage closed 400 of
its 400 frames.

**Cause.** The present duplicates counted as proof about any frame. The reverse also held: a duplicate that
had been corrected contributed twice to its old frames.

**Fix.** An old frame asks everyone, and compares the matrices with which its contributors measured it. Only
that is proof. A live frame still leaves the present duplicates out, but stays recoverable.

**Cost.** One more iteration for each old frame with a duplicate.

**Test.** In `tests/coordinator/test_lasting_defects.py`:
`test_later_duplicate_matrix_closes_no_earlier_frame` and the two after it.
