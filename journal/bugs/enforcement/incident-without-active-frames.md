# An incident can have no active frames (open)

**Found by.** An independent tester (a model), in 1 of 120 random logs, also with release 0.5.0. Another model diagnosed it, and
saw it in 4 of 500. It was not tried on a real cluster.

**Symptom.** Beside a hopper, a call of two slots and under 0.5 s lies in an outage. Its incident has one alert, and `active_frame_count`
0. The other alert and all of its listings are in the hopping incident. No alert or map is lost.

**Cause.** The idle frame between the slots is recovered over 10 s after its neighbours. The first replay stops waiting for it, sees one
short run, and counts it as a hop. The second replay finds the gap and raises the second alert. With two alerts, the transmission is
a call, and `_add_copy` opens its incident. A copy omits what the earlier pass has counted.

**Why it is open.** The right answer moves the first alert and the listings out of the hopping incident, which keeps only the sums over its
hops. That needs another index format. Adding the second alert to the hopping incident would remove the 0, but also the call's incident.
Counting the listings again would put them in two incidents.

**A second form.** A call ends at an outage, and a hop uses its channel after the outage. While a late frame is awaited, the call's incident
is held across the outage, and a replay extends it to that hop. The late frame then splits that part off, with no alert and no active frame.
The hopping incident has the hop. No fix was tried.

**Tests.** `test_short_call_whose_gap_is_recovered_last_has_its_active_frames` and the one after it, in
`tests/gateway/test_recovery_equivalence.py`, are expected to fail with the late frame.

**Fixed in 0.7.0**, in which [incidents are recomputed](../../decisions/enforcement/incidents-are-recomputed.md). Its expected failures are ordinary tests.
