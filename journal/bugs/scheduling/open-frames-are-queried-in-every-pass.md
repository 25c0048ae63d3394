# Frames that stayed open were queried in every recovery pass

**Found by** an independent tester (a model), and measured by another. Exactly a quorum of 32 receivers was running, and one radio
skipped every other frame for 21 s. Afterwards the 1,052 open frames kept the receivers at 57% of a core instead of 25%, and
delayed a later outage's recovery by about 4 s. No map was lost or wrong.

**Cause.** A pass forgot why it had postponed a frame, and a single frame has no range query, so each try was a full first iteration.

**Fix.** A postponed job is blocked if only disconnected receivers and absent radios can decide it. Passes leave it out until one of
those changes state, or a retired receiver's quarantine changes. No map depends on noticing that: each pass also retries the five
oldest ranges that have been blocked for 10 s. A job that a connected receiver could still decide is retried in every pass, as before.

A bounded share for all retries, without the events, lost: after most outages the frames have been postponed at least once, and would
be recovered at that share's rate.

On real processes, with about 2,250 open frames, a later outage of 4 s was recovered in 2.9 s instead of 15.9 s. The 20 receivers used 0.38 cores instead of
0.47, and 0.23 with no open frame. The rest is bookkeeping: about 5 ms a second in each receiver, mostly in its commits.

**Cost.** If a radio's return goes unnoticed, its frames wait 10 s, plus 1 s for every five blocked ranges. A new coordinator queries every
open range once.

**Tests.** `test_open_frames_are_not_queried_again_while_their_missing_receivers_are_absent`, and `tests/coordinator/test_blocked_ranges.py`.
