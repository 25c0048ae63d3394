# Measurements were acknowledged after their maps had listed `no_measurement`

**Found by.** An independent tester (a model). Ten returning radios got 2,010 such acknowledgements
while older frames awaited recovery.

**Cause.** A receiver took every frame after the oldest unrecovered one for open. The first fix told it the
closed ranges, and delayed a late measurement's answer by one commit. That failed whenever the map took longer,
as in a holder stall, or the receiver restarted.

**Fix.** `receiver/absences.py` has exactly the frames for which the receiver reported the radio absent. Their
measurements get no answer until the frame closes (`frame_closed`), is known to be `insufficient`, or is asked for
again. The state file has these frames, and a silent radio's next two commit periods in advance.

**Cost.** Those answers wait while maps are stalled or the cluster is unreachable (`acknowledgement-waits-for-maps.md`).
A receiver with a silent radio writes its state file at every commit. One that just made it into its map can be refused too.

**Tests.** In `tests/receiver/test_answers.py`, the `test_measurement_that_missed_...`. `absence-reported-before-stored.md`
covers a crash right after the report.
