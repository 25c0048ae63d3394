# An incident that recovery split lost its suppression

**Found by.** An independent tester (a model).

**Symptom.** A suppressed carrier stopped in an outage, before its suppression ended, and another started later. After the split,
the first incident stayed `new`.

**Cause.** The second carrier had ended the joint incident's suppression. A split recomputed only the added part's state.

**Fix.** The part that keeps the id is suppressed again if a suppression covers its last listing. This applies from attachment version 4.

**Cost.** None. The webhook can have posted it as new before the recovery.

**Test.** `test_split_incident_has_the_state_of_its_own_part` in `tests/gateway/test_incident_rules.py`.
