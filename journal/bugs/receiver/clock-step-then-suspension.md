# A suspension confirmed the frames of a radio whose clock had stepped

**Fixed in 0.7.0**, which [replaced the mechanism](../../decisions/receiver/time-labels.md) and the tests below.

**Found by** two testers (models): one by reading, one on real processes. During an outage, 4 of 32 radios stepped 1 s ahead, and
their receivers were then suspended for 2 s. The mislabelled frames entered all 170 recovered maps, and 5 listed a false channel.

**Cause.** A receiver judges a monotonic arrival time by the cluster's offset when the cluster returns. A suspension in between raises
that offset, so an early frame seems late. Since [refused measurements are kept](suspended-receiver-refuses-radio.md), this also
admitted frames that 0.5.0 had discarded.

**Fix.** A refused measurement is used only if it seems to have arrived on time: within 0.2 s of its frame's end, plus the allowed drift.

**Cost.** The refused frames of a radio that sends later than that, and those between two suspensions, are lost, as in 0.5.0.

**Open.** A suspension that is as long as the step, to within about 0.3 s, still confirms refused frames. One that is at least as long
confirms early frames that were acknowledged without the cluster's time, as in 0.5.0: with radios that had reconnected, 6 and 8 of 170 maps
listed a false channel. The receiver observes the same as with a correct radio and an earlier suspension.
Applying the new rule to acknowledged frames would lose every resent backlog of an outage.

**Tests.** `test_later_suspension_does_not_confirm_the_refused_frames_of_a_stepped_clock`, whose case of 5 s is expected to fail, as is
`test_later_suspension_does_not_confirm_acknowledged_early_frames`.
