# A suspended receiver refused its radio's backlog

**Fixed in 0.7.0**, which [replaced the mechanism](../../decisions/receiver/time-labels.md) and the tests below.

**Found by.** An independent tester (a model). After an 8 s pause that stopped the clocks of 14 of 32
receivers, they refused about 2,600 measurements as `future_frame`, and 192 frames got no map.

**Cause.** A probe's upper bound of the cluster's time was trusted for good, but it holds only while
the monotonic clock runs.

**Fix.** A frame that seems early stays unanswered until a request confirms it, or a probe sent after
its arrival proves the lead. If the cluster is unreachable, any sign of a suspension makes the receiver discard
the bound and store the frames, as after a start: the radio has reconnected, its frames have no gap as long as
their lead, or the wall clock agrees with them. The first fix used only the first sign, so a brief suspension
passed for a step of the radio's clock.

**Cost.** A radio's first `future_frame` takes a round trip to the coordinator, or `link_timeout_ms`
and a commit period without one. During an outage, a radio that is ahead and shows one of those signs is
acknowledged and later `invalid`.

**A suspension without any sign.** A radio that drops every frame during a suspension that also stops the wall clock, and keeps its
link, sends exactly what a stepped clock sends. It was refused until the cluster returned, and those frames were lost. The receiver now
keeps the measurements that it refuses without a probe, and stores those that the cluster's clock confirms before it answers any task.
They take up to 16 MiB of values, about twice that in memory, and only while a radio seems ahead during an outage. On real processes,
after a 1.2 s suspension of 14 of 32 receivers, 400 of 400 refused frames got correct maps, instead of none. With stepped radios none was used.

**Open.** The radio is still told `future_frame`, so a restart of the receiver, or an outage beyond those 16 MiB, loses the frames. No
answer is right in both histories:

| Option | Why it lost |
|---|---|
| Acknowledge both | A radio with a wrong clock learns nothing during the outage, and once it is corrected, its early frames make the right ones `conflict` |
| Answer neither until the cluster returns | Every answer is late, and the wrong clock's frames fill the radio's buffer |
| Write the refused frames to the log | They occupy the slots of the corrected radio's frames. Replacing a slot is not atomic, and a second log is a new stored format |

**Tests.** `test_suspended_receiver_keeps_its_radios_backlog`,
`test_radio_that_was_suspended_with_its_receiver_is_accepted_without_the_cluster`,
`test_frames_refused_without_the_cluster_are_used_only_if_they_were_not_early`. Expected to fail:
`test_radio_is_accepted_after_a_suspension_that_drops_frames_and_stops_the_wall_clock`.
