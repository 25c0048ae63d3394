# A correct radio was refused as `future_frame`

**Found by.** An independent tester (a model). Its receiver had booted with a late clock before the
servers, or restarted behind a tunnel with 400 ms each way.

A pause of the receiver just as its first request arrived had the same effect.

**Cause.** Neither the wall clock nor TCP's round trip, which ends at the tunnel, is an upper bound
of the cluster's time.

**Fix.** A `ClockProbe` goes to the coordinator and back, so its round trip covers every delay.
Until the first reply, measurements are stored and judged later (`clock-ahead-at-boot.md`).

**Cost.** Two new messages, every 10 s per receiver. Without the cluster, a radio that is ahead is
acknowledged and later `invalid`, instead of refused, unless it jumps by over 60 s.

**Tests.** `test_start_behind_a_slow_tunnel_refuses_nothing`.
