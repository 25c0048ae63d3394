# An answer to a late measurement waits for its turn in `OpenFrames`

**Found by** a developer (a model), as the remainder of `acknowledgement-waited-for-recovery.md`. **Open.** If a radio was reported absent
for a frame and then sends it, the answer takes over 2 s while over about 500 ranges of frames await recovery. Nothing is lost: the radio
keeps the measurement, and the receiver uses it from memory.

**Cause.** The receiver must first hear that the frame has no map. `OpenFrames` lists 256 ranges every 0.5 s, so the wait is up to 1 s for
each 512 open ranges, plus one commit period.

It can be fixed, but none of these was built:

| Option | Why not |
|---|---|
| Announce every range in each period | Every receiver's traffic and CPU time grow with the number of ranges, just when recovery needs the CPU |
| Larger or more frequent messages | It only moves the limit |
| A receiver asks for the ranges that it awaits | The right fix. It needs a new request through the aggregators, with a rate limit, and there was no time left to test one |

**Test.** Expected to fail with 2,000 ranges: `test_announcements_clear_every_postponed_absence_within_one_commit_period`.
