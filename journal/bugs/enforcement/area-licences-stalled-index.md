# Many area licences stalled the index

**Found by.** An independent tester (a model).

**Symptom.** With 100,000 licensed sites on a channel, the index was 65 s behind after 70 s, and no alert
arrived.

**Cause.** Each level segment built a Python list of the channel's areas.

**Fix.** A table keeps its areas as one matrix, and one product tests them all.

**Cost.** 72 B per licence.

**Test.** `test_python_work_per_report_does_not_grow_with_the_number_of_areas` in
`tests/gateway/test_licence_areas.py`.
