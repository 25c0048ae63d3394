# Retention stopped without a problem in `status`

**Found by** an independent tester (a model), twice: a paused gateway held a shared archive's lock, and an area alert on a lasting carrier kept the holders from deleting.

**Cause.** `status` listed only the errors of the retention task, and a busy lock was not one.

**Fix.** `status` computes the symptoms itself: maps two steps past the period, and a `stored_frame` far behind `oldest_frame`. It names the lock while maps are overdue.

**Not changed.** A paused lock holder still delays the removal until it resumes or is stopped. Writing without the lock would let two gateways store a backlog of months twice.

**Tests.** `test_status_reports_overdue_maps_and_the_lock_that_delays_them`, `test_holders_that_stop_deleting_are_reported`.
