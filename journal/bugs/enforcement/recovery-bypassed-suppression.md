# Extending a suppression exposed bursts that awaited recovery

**Found by.** An independent tester (a model).

**Symptom.** A burst in an outage became a `new` incident and was posted, although its channel was suppressed
throughout.

**Cause.** An action replaced the incident's only suppression, and the new one began after the burst.

**Fix.** An action or a merge ends a suppression and keeps it, so a recovered frame finds the one that was in
force.

**Cost.** Four numbers in the index per suppression.

**Test.** `test_recovered_burst_has_the_suppression_of_its_frame` in `tests/gateway/test_incident_rules.py`.
