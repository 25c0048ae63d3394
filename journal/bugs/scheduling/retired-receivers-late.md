# Recovered maps left out receivers that were retired later

**Found by.** An independent tester (a model). 149 recovered maps listed eight healthy receivers as
`late`, and missed the carrier that only they heard.

**Cause.** Recovery asked a since-retired receiver only if the quorum needed it, in case its key was stolen.

**Fix.** Recovery asks every enabled member of the frame's own roster.

**Cost.** A stolen key can answer for the unrecovered frames before its retirement, as it could have
while they were live, until it is quarantined (`destroyed-receiver-keeps-frames-open.md`).

**Test.** `test_retired_receiver_contributes_to_the_frames_before_its_retirement`.
