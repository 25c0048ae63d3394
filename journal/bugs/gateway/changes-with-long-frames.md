# A large licence table could not be loaded with long frames

Found by an independent tester (a model). With frames of 6 s, every load of 10,000 licences got 503.

**Cause.** A change needs up to two frames, but timed out after 10 s. Each part of a table took the full two.

**Fix.** The timeout includes two frame periods, and a frame carries one change per second of its length, up
to eight, so that a table's parts are saved together.

**Cost.** None with frames under 2 s.

**Tests.** `test_change_waits_for_two_long_frames`, `test_long_frame_carries_several_changes`.
