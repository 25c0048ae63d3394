# Area incidents lagged with frames longer than 10 ms

**Found by.** An independent tester (a model), whose cluster with 40 ms frames was still `regrouping` 15 s after its radios had stopped.

**Symptom.** With a report every second, an incident's end was up to 2 s behind the log at 10 ms, 12 s at 40 ms and 26 s at 100 ms. That exceeds
the default hold time, so a violator on the air was not `ongoing`.

**Cause.** Each report makes the newest block run again, at a cost of up to 1,050 maps. Only frames earned credit, 8 each.

**Fix.** A report with claims earns 800. Credit by elapsed time also worked, but it changed when reruns end in logs without any report, and with that
the webhook's queue that the migration's tests compare.

**Test.** `test_incident_advances_with_each_report_at_any_frame_period` in `tests/gateway/test_area_claims.py`.
