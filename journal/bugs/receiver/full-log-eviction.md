# The measurement log evicted acknowledged measurements

**Found by.** An independent tester (a model). About 200 frames awaited recovery, and were evicted
when later frames that had maps filled the log. A long outage evicted frames too.

**Cause.** Receivers knew one watermark, and a full log evicted its oldest frames so that live maps
could continue.

**Fix.** Receivers discard every closed range (`OpenFrames`), and evict nothing. A full log serves
new frames from memory, acknowledges those that get a map within a commit period, and refuses the
rest. Blocks are now freed out of order, so one is zeroed before a lower range reuses it. Discarded
slots also filled the log after a restart, so they are zeroed beyond a sixteenth of the capacity.

**Cost.** An outage longer than the log loses its newest frames, unacknowledged, instead of its
oldest. Recovering a long outage writes its blocks once more. Scattered frames may take 18 MB more.

**Tests.** `test_full_log_refuses_new_frames_and_evicts_nothing`,
`test_frames_with_maps_use_no_capacity_even_after_a_restart`,
`test_maps_resume_and_no_acknowledged_frame_is_lost_in_a_small_log`.
