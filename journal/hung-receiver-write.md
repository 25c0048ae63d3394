# A hung write of the measurement log was not reported

**Found by.** An independent tester (a model). From reading the code: acknowledgements stopped, and
`status` listed no problem.

**Cause.** A receiver reported its health only when a commit began.

**Fix.** A write that delays the next commit by 5 s is reported as a problem.

**Cost.** None.

**Tests.** `test_hung_write_is_reported_until_it_ends`.
