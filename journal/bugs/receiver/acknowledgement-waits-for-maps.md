# An answer to a late measurement waits while maps are stalled

**Fixed in 0.7.0**, which [replaced the mechanism](../../decisions/receiver/radio-silent.md) and the tests below.

**Found by** the developers (models), as the cost of `acknowledged-after-map.md`. **Open.** If a radio was reported absent for a
frame and then sends it, the answer takes over two commit periods while maps are stalled or the cluster is unreachable.

**No timely answer is right.** Cut the receiver off just after its report. In one history the others reach a quorum, and a saved map
lists it as `no_measurement`. In another they do not, and the frame's recovery needs this measurement. The receiver sees the same
in both. An acknowledgement contradicts the map in the first. `frame_closed` is false in the second, and lets the radio drop
a frame that would get a map.

| Option | Why it lost |
|---|---|
| List every silent radio as `late` | Maps, the fleet view and a receiver's history could no longer tell a dead radio from a slow link |
| A new refusal, "undecided" | Released radios close the link on an unknown reason, and drop what is refused |

The radio keeps an unanswered measurement, and the receiver uses it from memory, so the wait loses nothing. Other frames are
acknowledged in time.

It also shows now and then when a whole backlog is resent while most holders are paused, on 0.5.0 as on 0.6.0. In the run that was examined, the
receiver had stored six of those frames as absent just before the pause.

**Test.** Expected to fail: `test_measurement_that_was_reported_absent_is_answered_in_time_while_maps_stall`. Its two cases are the two histories.
