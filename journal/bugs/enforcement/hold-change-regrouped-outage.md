# A new hold time applied to earlier frames that were recovered later

**Found by.** An independent tester (a model).

**Symptom.** A burst 16 s after a suppressed incident joined it and stayed hidden, although the hold time was 10
s then.

**Cause.** Replays of an outage used the hold time at the log's end.

**Fix.** `HoldTimes` keeps every change, and computes the end of each hold for live and recovered maps alike.

**Cost.** Two numbers in the index per change.

**Test.** `test_hold_change_groups_recovered_maps_like_live_ones` in `tests/gateway/test_incident_rules.py`.
