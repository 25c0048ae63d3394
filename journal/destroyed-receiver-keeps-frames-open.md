# A destroyed receiver can keep frames open for good (open)

**Found by.** An independent tester (a model). 20 of 34 receivers had stored an outage that filled their
logs, and a possible 21st never returned. The logs stayed full, so a later outage was not acknowledged.

**Cause.** `classify_shortfall` closes a frame only on proof that it can have no quorum.

**Not fixed.** Taking `roster retire` as that proof would discard acknowledged frames whenever operators
retire unreachable receivers to resume maps (`recovery-used-later-roster.md`). It needs a new command,
saved in the log, that declares a receiver's measurements lost.

**Test.** `test_frames_that_need_a_destroyed_receiver_can_be_closed`, expected to fail.
