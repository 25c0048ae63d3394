# A mistyped `first_frame` made radios discard open frames

**Found by** an independent tester (a model). 16 of 32 receivers ran for 8 s with a higher `first_frame`. Their radios got about 1,400
`frame_closed` refusals, and 78 frames never got a map.

**Cause.** `fixed-key-edit-erased-measurements.md` protected the stored log, but `Setup` and refusals still trusted the unconfirmed key.

**Fix.** No frame is closed before a leader's first message.

**Cost.** Until then, a measurement from before `first_frame` is acknowledged instead of refused. It can have no map.

**Test.** `test_raised_first_frame_closes_no_frame_until_a_leader_confirms_it`.
