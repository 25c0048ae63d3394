# An area incident followed the licensee's carrier for good

**Found by.** An independent tester (a model).

**Symptom.** A strong emitter outside the area transmitted for 7 s over the licensee's carrier. The incident never ended,
and the next violator raised no alert.

**Cause.** The channel's run never ended, and positions that a licence covered were discarded.

**Fix.** A covered position ends the violation if neither its disc nor the violator's holds the other's centre. The next
violation starts after the latest covered report.

The first fix required disjoint discs. A second tester (a model) found that 3 of 6 incidents then never ended, with
violators 24 km from their licensees. In 355 simulated pairs 15 to 60 km apart, that rule ended 187 violations and this one
321. Neither took a violator's own next position for the licensee's, also with four samples or a fifth of the receivers gone.

**Rejected.** Ending it at any covered position would make an emitter near the area's edge alert again and again.

**Cost.** Reports are 5 s apart, so the incident can include that much of the licensee at each end.

**Open.** If one disc holds the other's centre, only [the levels](area-incident-outlasted-its-levels.md) can end the violation.
One case of the second test is expected to fail.

**Tests.** `test_violation_on_a_licensees_transmission_ends_when_the_licensee_is_located` and
`test_violation_near_the_licensee_ends_when_the_licensee_is_located` in `tests/gateway/test_licence_areas.py`.

**Replaced** in 0.7.0 by [claims of located frames](../../decisions/enforcement/area-claims.md).
