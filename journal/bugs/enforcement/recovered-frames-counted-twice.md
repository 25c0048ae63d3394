# An incident counted recovered frames twice

**Found by.** An independent tester (a model).

**Symptom.** A two-channel incident of 350 frames had an `active_frame_count` of 578.

**Cause.** A recovered map was counted for the incident and for a pending violation on its other channel, which
joined it later.

**Fix.** A span keeps the set of its recovered frames, so merging counts each once.

**Cost.** 125 bytes before compression per incident and block of 1,000 frames with recovered listings.

**Test.** `test_recovered_frame_counts_once_for_all_channels_of_an_incident` in
`tests/gateway/test_incident_rules.py`.
