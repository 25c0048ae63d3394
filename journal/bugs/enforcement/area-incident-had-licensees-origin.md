# An area incident had the licensee's origin

**Found by.** An independent tester (a model).

**Symptom.** An emitter 100 km outside a licence's area transmitted in the licensee's pauses. Its incident had the
licensee's region and no position, and its own region's list lacked it.

**Cause.** An incident's origin used the latest reports on its channels, whoever had transmitted.

**Fix.** The index notes which segments a licence covers. An incident with an area alert ignores those.

**Cost.** One column per segment.

**Test.** `test_area_incident_has_the_origin_of_the_violator_beside_a_licensee` in `tests/gateway/test_licence_areas.py`.
