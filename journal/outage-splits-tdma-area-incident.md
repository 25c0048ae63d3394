# An outage splits a TDMA emitter's area incident (open)

**Found by.** An independent tester (a model).

**Symptom.** After a recovered 14 s outage, an acknowledged emitter outside its licence's area had a second, new incident.

**Cause.** An incident continues across an outage only if it is on the air in the last live map. Recovered maps have no
levels, so they raise no area alert that would merge the two parts.

**Fix.** None was attempted, for lack of time.

**Test.** `test_area_incident_continues_across_a_recovered_outage[idle_slot]` in `tests/gateway/test_licence_areas.py`
(expected failure).
