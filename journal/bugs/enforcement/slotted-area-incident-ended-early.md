# A TDMA call's area incident ended up to 5 s early

**Found by.** An independent tester (a model).

**Symptom.** Without a fault, two calls 8.5 s apart were two incidents, although the hold time was 10 s.

**Cause.** A slotted transmission has no open run, so only level reports extended its incident. They are 5 s apart, and
there is none at its end.

**Fix.** After a report, the index follows the slots in the live maps, by the rule with which the coordinator groups them
into one measurement. A gap, a longer emission or a change of licences stops that.

**Cost.** One index update per listed slot. Records of earlier releases keep their incidents.

**Tests.** `test_incident_of_a_slotted_transmission_has_its_slots_after_the_last_report` and
`test_covering_licence_ends_the_incident_of_a_slotted_transmission` in `tests/gateway/test_licence_areas.py`.

**Replaced** in 0.7.0 by [claims of located frames](../../decisions/enforcement/area-claims.md).
