# Two late holder clocks at a cold start stopped all maps

**Found** by an independent tester (a model), as a regression from the [fix for clocks that are
ahead](../map-log/holder-clocks-ahead-at-start.md). With 26 of 32 radios sending, no map was saved.

**Cause.** Before the first live map, a frame timed out only by the second-earliest holder's clock.
One undecided frame blocked the live maps that would have confirmed the time.

**Fix.** A frame that 60% of the radios have measured or skipped has ended, and may time out. A
range that they have passed in part is split. With fewer radios no map is possible, and the
`insufficient` records wait for the radios or the clocks.

**Test.** `test_two_late_clocks_at_a_cold_start_do_not_stop_the_maps`.
