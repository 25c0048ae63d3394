# A hung write of the measurement log was not reported

**Found by.** An independent tester (a model). Writes hung on 31 receivers for 30 s, and one radio sent
NaN. `status` listed no problem.

**Cause.** A receiver diagnosed its radio and reported its health only when a commit began.

**Fix.** Both continue during a write. One that delays the next commit by 5 s is reported as a problem.
It costs nothing.

**Tests.** `test_hung_write_is_reported_until_it_ends`.
