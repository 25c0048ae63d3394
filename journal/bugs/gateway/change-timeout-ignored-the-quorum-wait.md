# Changes got 503 while frames waited for late radios

**Found by** an independent tester (a model). With `insufficient_timeout_ms = 7000` and 16 of 32 radios sending 9 s late, records
were 7 to 12 s late. A roster change got 503 after 10 s, although it was then saved.

**Cause.** A change is confirmed with its frame's record, but its timeout ignored how long that frame may wait for a quorum.

**Fix.** The timeout includes `insufficient_timeout_ms`. A log that is further behind, as in any
[backlog](../../../docs/map-log.md#administrative-changes), still gives 503, and the commands repeat the request.

**Cost.** Without a coordinator, the 503 comes that much later: 0.5 s by default.

**Test.** `test_change_waits_for_a_frame_that_awaits_its_quorum`.
