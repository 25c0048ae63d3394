# A status of `n/a` made a placeholder date perpetual

**Found by** an independent tester (a model), in an unreleased [fix](register-dates-were-misread.md). A row with `n/a` and a placeholder end was licensed
forever. An active row with a placeholder as both start and end still ended.

**Cause.** Any text counted as a status, and any date as a start.

**Fix.** The status is read like every other cell, so `n/a` is empty. A placeholder start is no start.

**Cost.** None.

**Tests.** `test_placeholder_dates_need_a_real_status` and the one after it, in `tests/formats/test_licences.py`.
