# Long frames did not wait for `insufficient_timeout_ms`

**Found by** an independent tester (a model). With 500 ms frames, a 0.35 s pause of half the receivers made the frame
`insufficient` after 0.25 s. It was recovered later.

**Cause.** An outage began one timeout after the last quorum. But that quorum is a frame period old even in a healthy cluster.

**Fix.** The timeout runs from when the next frame is due.

**Cost.** An outage is recognized one frame period later.

**Test.** `test_long_frame_waits_for_the_whole_timeout` in `tests/coordinator/test_lasting_defects.py`.
