# Frames that stay open are queried in every recovery pass (open)

**Found by** an independent tester (a model), and measured by another. Exactly a quorum of 32 receivers was running, and one radio
skipped every other frame for 21 s. Afterwards the 1,052 open frames kept the receivers at 57% of a core instead of 25%. Live maps
kept their latency, and a later outage was recovered in about 5 s. No map was lost or wrong.

**Cause.** A pass forgets why it postponed a frame, and a single frame has no range query, so each try is a full first iteration.
Passes run oldest first at 2.75 times real time. A later outage therefore waits about 4 s per 1,000 such frames of 10 ms.
The load ends when the absent receivers return.

**Why it is open.** Skipping a frame until an absent receiver reconnects was designed, but not built. It would miss the other events that decide
a frame: a radio's resend, a lost disk, and a retired receiver's quarantine or release. A missed event would withhold a map, which is worse
than the load.

**Test.** `test_open_frames_are_not_queried_again_while_their_missing_receivers_are_absent` in
`tests/coordinator/test_lasting_defects.py` is an expected failure.
