# An area incident followed the licensee's carrier for good

**Found by.** An independent tester (a model).

**Symptom.** A strong emitter outside the area transmitted for 7 s over the licensee's carrier. The incident never ended,
and the next violator raised no alert.

**Cause.** The channel's run never ended, and positions that a licence covered were discarded.

**Fix.** A covered position ends the violation if its disc is disjoint from the violator's. The next violation starts after
the latest covered report.

**Rejected.** Ending it at any covered position would make an emitter near the area's edge alert again and again.

**Cost.** Reports are 5 s apart, so the incident can include that much of the licensee at each end. A violator too close to
the licensee to be told apart keeps its incident while the carrier lasts.

**Test.** `test_violation_on_a_licensees_transmission_ends_when_the_licensee_is_located` in
`tests/gateway/test_licence_areas.py`.
