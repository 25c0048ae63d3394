# An outage split a TDMA emitter's area incident

**Found by.** An independent tester (a model).

**Symptom.** After a recovered 14 s outage, an acknowledged emitter outside its licence's area had a second, new incident.

**Cause.** An incident continued across an outage only if it was on the air in the last live map. Recovered maps have no
levels, so they raised no area alert that would merge the two parts.

**Fix.** In a recovered map, a run whose licence depends on the position extends the hold of the channel's ongoing area
incident, and so merges it with the next. A replay that extends a hold goes on through the recovered maps inside it.

**Cost.** The licensee's own use of the channel in an outage also keeps the incident whole. Those frames are not in
`active_frame_count`.

**Test.** `test_area_incident_continues_across_a_recovered_outage[idle_slot]` in `tests/gateway/test_licence_areas.py`.
