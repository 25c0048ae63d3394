# Measurements were acknowledged after their maps had listed `no_measurement`

**Found by.** An independent tester (a model). Ten returning radios got 2,010 such acknowledgements
while older frames awaited recovery.

**Cause.** A receiver took every frame after the oldest unrecovered one for open. The first fix told it the
closed ranges, and delayed a late measurement's answer by one commit. That failed whenever the map took longer,
as in a holder stall, or the receiver restarted.

**Fix.** `receiver/absences.py` has exactly the frames for which the receiver reported the radio absent. Their
measurements get no answer until the frame closes (`frame_closed`), is known to be `insufficient`, or is asked for
again. The state file has these frames, and a silent radio's next two commit periods in advance.

**Cost.** Those answers wait while maps are stalled or the cluster is unreachable. No timely answer is right then: an
acknowledgement may contradict the map, and a refusal may lose a recoverable frame. A receiver with a silent radio
writes its state file at every commit. One that just made it into its map can be refused too.

**Not covered.** Recovery's frames cannot be stored in advance. Neither can anything on a failing disk, or when the absence
comes without a commit period's notice: after a pause of the receiver, or with frames or commit periods of about 2 s. A
receiver that restarts within a commit period of such an answer, and gets the measurement before it hears of the
map, acknowledges it. The map is right, and excludes the receiver explicitly. Two fixes were considered and
not built. Storing every open frame of a silent radio as absent would leave its resends unacknowledged after a restart,
for as long as the outage lasts. Storing each absence before its answer would make recovery wait for a disk write per request.

**Tests.** In `tests/receiver/test_answers.py`, the four `test_measurement_that_missed_...`. Expected to fail:
`test_measurement_that_missed_a_recovered_map_is_not_acknowledged_after_a_crash`.
