# An answer to a late measurement waited for its turn in `OpenFrames`

**Found by** a developer (a model), as the remainder of `acknowledgement-waited-for-recovery.md`. If a radio was reported absent
for a frame and then sent it, the answer took over 2 s while over about 500 ranges of frames awaited recovery. On real processes with
2,245 ranges, 12,914 acknowledgements took over 2 s, and up to 4.8 s.

**Cause.** The receiver must first hear that the frame has no map. `OpenFrames` listed 256 ranges every 0.5 s.

**Fix.** While its radio is active, a receiver's `Health` has the span of its remaining absences. Each announcement adds the pages that cover
those spans, and aggregators forward them only to those receivers. `Health` is state, so the request survives a change of aggregator
or coordinator, and the announcement period limits its rate. The same run's slowest acknowledgement then took 1.4 s.

Announcing every range to every receiver lost, because their traffic and CPU time would grow with the ranges for as long as those stay open.

**Cost.** A field in each of the two messages. With 2,000 ranges, a returning radio's receiver gets 38 kB in each of a few periods. One period
has at most 32,768 requested ranges, so that it cannot stall a node. That is more than the client's buffer can span; further ones take further periods.

**Tests.** `test_announcements_clear_every_postponed_absence_within_one_commit_period`,
`test_receiver_requests_the_absent_frames_from_its_radios_return_until_they_are_announced` and
`test_only_a_requesting_receiver_gets_every_open_range_in_each_announcement`.
