# With few projections, a healthy radio was reported as `noise_only`

**Found by** a tester (a model), in process. With 8 projections and the `co-sited` or `overlapping` traffic, up to 4 of 32 radios were
reported for up to 70 of 90 s. Such radios received 13 to 33 dB more than their noise.

**Cause.** As many channels as projections, of similar power, let no single channel stand out, which was the only test. Receivers
nearer to one emitter reported `signal`, so the regional comparison did not help.

**Fix.** With up to 16 projections, `noise_only` also requires uniform directions (Bingham's test). The same runs, at 8, 12 and 24
projections, then reported no radio in any healthy scenario. Traffic that hops in every frame is still uniform, but is so for the whole region.

**Cost.** With up to 16 projections, a deaf radio whose projections have clearly unequal gains is not named.

**On real processes**, with 8 projections, `co-sited` traffic and one deaf radio, 0.4.0 named three healthy radios within 60 s, and the fix none.
Both named the deaf one after about 31 s.

**Limit.** With `mixed` traffic, which saturates every map at 8 projections, neither named it. About 26 of the 32 radios are then unclear, and count as
similar to the deaf one. Counting strongly anisotropic samples as `signal` was tried in process. It clears 25 of 27, but also 4 of 32 radios in an
empty band whose projection gains differ by up to 3 dB. Traffic and unequal gains shape the covariance alike, so that would accuse the radios with equal gains.

**Tests.** `test_traffic_that_fills_eight_projections_is_not_noise`. The limit: `test_no_healthy_radio_is_named_for_a_deaf_one_if_traffic_fills_eight_projections`.
