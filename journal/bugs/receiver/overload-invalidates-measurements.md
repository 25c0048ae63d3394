# Overload made correct measurements `invalid`

**Found by.** A developer (a model), with `chaos --fault overload --scenario bursts --receivers 48`:
16 maps listed a healthy receiver as `invalid`. The fix in `clock-ahead-at-boot.md` had caused it.

**Cause.** A step read the time, was descheduled, and then read measurements. The commit that followed
compared them with the step's time, and took them for future frames. The same mistake, taking a delay
for a clock difference, lowered the estimate of the cluster's time after 10 s of queued requests if
the wall clock was late too.

**Fix.** The receiver reads the time after every read of a link, and again before it advances.
The estimate decreases only as far as the last probe allows, whose bound no delay on a link can lower.

**Cost.** Two more clock reads per interpreted step. A backward correction of the cluster's clock is
followed up to 10 s later.

**Tests.** `test_pause_before_a_commit_invalidates_no_measurement`,
`test_queued_requests_and_a_late_wall_clock_refuse_and_invalidate_nothing`.
