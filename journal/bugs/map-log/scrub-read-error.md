# A persistent read error ended the scrub

**Found** by an independent tester (a model). It was found by reading the code.

**Cause.** The scrub repeated an unreadable block forever, so damage in later blocks was never
repaired.

**Fix.** It moves on, reports the error until a pass has none, and repeats such a pass after a
minute.

**Test.** `test_scrub_continues_after_an_unreadable_block`.
