# A near licensee can inherit a violator's incident

**Found by.** A developer and an independent tester (both models), who measured the cost of two fixes.

**Symptom.** A licensee starts just as a violator stops, and the area incident continues for up to 6,000 frames. On real clusters, that
happened after 3 of 19 slotted violators 22 km away, none of 13 from 50 km, and 1 of 59 carriers (28 km away). Release 0.5.0 ends
a slotted violator's incident whenever a carrier starts, and ended all 59 of the others.

**Cause.** Levels [continue a violation](masked-violator-looks-stopped.md) while their three largest drops agree. A near licensee
changes the levels little, so three can agree by chance. Its shadowing is constant, so further reports repeat the result.

**Why it is open.** Those levels are also what the violator gives if it lowers its power as the licensee starts. The test already
requires the three drops to agree within an eighth of the spread of all. A stricter one would end more incidents whose
[violator is still on the air](slotted-violator-under-a-carrier.md). None was tried.

**Test.** `test_near_licensee_that_starts_as_the_violator_stops_does_not_inherit_its_incident` in `tests/gateway/test_licence_areas.py`.
Its emitters are 31 km apart. It is expected to fail with one of its two shadowing seeds.

**Replaced** in 0.7.0 by [claims of located frames](../../decisions/enforcement/area-claims.md).
