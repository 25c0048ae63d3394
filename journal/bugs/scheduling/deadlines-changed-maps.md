# Deadlines dropped healthy receivers until maps changed

**Found by** earlier runs on separate machines: 161 and 185 of 200 maps matched SOMP over the whole roster.

**Cause.** A frame ended at 0.7 of its budget with any 60%, however near a channel was to the threshold.

**Fix.** A budget holds the mean estimated probability of a change to 3%; a frame that exceeds it waits.
Offline, the estimate was near or above the true rate: over 100 frames of 400 receivers with 7% left out, it
was 0.32, 0.22, 0.10 and 0.00 on `co-sited`, `limit-20`, `overlapping` and `mixed`, against 0.17, 0.17, 0.04
and 0.00. The runs at 800 were not repeated.

**Cost.** Where channels are near the threshold, maps wait for retransmissions and for round trips of up to
200 ms, and then miss the latency goal.

**Test.** `test_map_that_may_change_waits_for_healthy_receivers_only` in
`tests/coordinator/test_scheduler.py`.
