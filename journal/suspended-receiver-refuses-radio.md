# A suspended receiver refused its radio's backlog

**Found by.** An independent tester (a model). After an 8 s pause that stopped the clocks of 14 of 32
receivers, they refused about 2,600 measurements as `future_frame`, and 192 frames got no map.

**Cause.** A probe's upper bound of the cluster's time was trusted for good, but it holds only while
the monotonic clock runs.

**Fix.** A frame that seems early stays unanswered until a request confirms it, or a probe sent after
its arrival proves the lead. If the cluster is unreachable and the radio has reconnected, the receiver
discards the bound and stores the frames, as after a start.

**Cost.** A radio's first `future_frame` takes a round trip to the coordinator, or `link_timeout_ms`
and a commit period without one. A radio that is ahead and connects during an outage is acknowledged
and later `invalid`. Still open: if the radio's link survives the suspension and the cluster is
unreachable, the receiver takes it for a step of the radio's clock, and refuses.

**Tests.** `test_suspended_receiver_keeps_its_radios_backlog`, of which the last case is expected to fail.
