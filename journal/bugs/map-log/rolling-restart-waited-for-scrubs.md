# A rolling restart waited for each holder's scrub

**Found** by a model, by calculation: about 34 hours per holder and year of log.

**Cause.** The procedure waited until a restarted holder had verified every block. That protects nothing. Elections use
no damaged block, and a restart discards no copy of one. Only discarding a disk does.

**Fix.** The wait moved from the rolling restart to the replacement of a working disk. No code changed.

**Test.** `test_rolling_restart_before_any_scrub_keeps_a_log_with_damaged_blocks`, which passed before too.
