# `status` paired a newer frame with an older recovery count

**Found** by a model, by reading the code.

**Cause.** `last_saved_frame` came from the holders' reports, and the other fields from the gateway's latest
record, which is older while the gateway fills a gap. A script could see the end of an outage with nothing
awaiting recovery.

**Fix.** Every field comes from the latest record. The request waits up to 0.5 s for the gap to close, and
otherwise has `serving: false`.

**Test.** `test_latest_frame_and_recovery_count_are_from_one_record`.
