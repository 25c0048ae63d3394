# One listing in a saturated band was 100% occupancy

**Found by.** An independent tester (a model), in the dashboard's waterfall of the `surge` scenario.

**Symptom.** Over ten minutes the whole band was drawn as fully occupied. Occupancy reports had the same figures, with a sentence on the bias in the manual.

**Cause.** An unresolved map counted as observing only the channels that it listed. So it added to the numerator and the denominator alike, and never to the denominator alone.

**Fix.** A waterfall cell is the share of all the row's maps. In a report, unresolved maps leave the ratio, and have their own lower bound, as partial maps do.
Counting their unlisted channels as idle in the main figure was rejected: a jammed band would be 0% occupied.

**Cost.** A fully saturated interval has a null `occupancy` for every channel. The stored counts are unchanged.

**Tests.** `tests/gateway/test_unresolved_shares.py`. The brute-force model in `tests/gateway/test_history.py` had the same definition, and now has the new one.
