# An old area sighting stopped the holders' deletion

**Found by.** An independent tester (a model).

**Symptom.** After one area alert on a carrier, and a corrected licence, `stored_frame` never moved while the carrier lasted.

**Cause.** A cut kept the records from each channel's last outside position until the channel was shown idle, although only a recent or latest position can be continued.
A latest one held the log likewise while its channel was unmeasured, jammed or uncovered.

**Fix.** Only a recent or latest position holds a cut back. A truncation order ends the continuation of those that are 15 s of live maps older than its frame, so each holds back one cut at most.

**Cost.** Such a transmission alerted again if it was located later, until [a later fix](area-alert-repeated-after-a-cut.md). The first version counted frames, and a tester (a model) got a second alert by truncating during an outage.

**Tests.** The two `test_sighting_*` in `tests/gateway/test_origin_history.py`.
