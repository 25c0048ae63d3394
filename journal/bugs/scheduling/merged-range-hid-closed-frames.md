# The log did not say which frames of a merged range had closed

**Found by.** An independent tester (a model) saw `awaiting_recovery_count` too high with over 32 outages. A
developer (a model) found the slow failover by reading.

**Cause.** A record merges the ranges beyond its 31st, and a frame that closed without a map left no trace.
Gateways counted it, and a new coordinator reopened it. That coordinator also read every record since the
merged range began, 7 s for each hour, while recovery waited.

**Fix.** Records list the frames that close (`closed`), and every 512th has 256 of the exact ranges
(`unrecovered_page`). A new coordinator reads from the end of the log until its frame count equals the last
record's: about 1,000 records for each 256 ranges, whatever their age.

**Cost.** Two more record fields, and up to 5 kB per 512 records while a range is merged. Frames that 0.3.0 closed
inside a merged range are counted until the next coordinator closes them again.

**Tests.** `test_frames_that_close_inside_a_merged_range_are_not_counted`,
`test_frames_that_closed_without_a_map_stay_closed_after_a_failover`,
`test_reading_after_a_failover_does_not_grow_with_the_age_of_a_merged_range`.
