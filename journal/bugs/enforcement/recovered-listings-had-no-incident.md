# Recovered listings were missing from an incident between two outages

**Found by.** A comparison of random logs with and without outages, in 1 of 300.

**Symptom.** An incident's `active_frame_count` lacked the recovered frames of its first transmission.

**Cause.** Maps with an uncovered region kept a live run open across two outages. The first outage's replay had ended its
incident, so the second's replay found none for the run's listings.

**Fix.** A replay gives such a run an incident, as the live pass already did.

**Cost.** That incident has no alert until the first outage is recovered.

**Test.** `test_recovered_listings_count_while_an_earlier_outage_awaits_recovery` in
`tests/gateway/test_recovery_equivalence.py`.
