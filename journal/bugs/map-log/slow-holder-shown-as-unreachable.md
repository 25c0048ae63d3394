# A holder in a slow `fsync` was shown as unreachable

**Found** by an independent tester (a model).

**Cause.** Such a holder sends only its links' heartbeats, which `status` did not see. With three of them, it
advised starting holders that were running.

**Fix.** A holder with heartbeats and no reports is `recovering`, with a problem that names its disk. A new
state would have broken clients that decode the three existing ones.

**Test.** `test_holder_in_a_slow_write_is_not_unreachable`.
