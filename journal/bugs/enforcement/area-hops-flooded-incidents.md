# A hopper outside its licences' areas opened an incident per hop

**Found by.** An independent tester (a model).

**Symptom.** 100 hops gave 100 incidents, and the webhook got each.

**Cause.** An area alert comes after its transmission, so the hop filter, which waits for the end, was bypassed.

**Fix.** A brief transmission with an area alert passes through the filter, which judges it by its measured length.

**Cost.** Such an incident can appear up to 0.5 s after its alert.

**Test.** `test_hops_outside_their_areas_form_one_incident_without_a_call` in `tests/gateway/test_licence_areas.py`.
