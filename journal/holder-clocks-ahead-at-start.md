# Clocks that are ahead at a cold start close future frames

**Found** by an independent tester (a model). With three of five holders' clocks 40 s ahead, 1,108
frames were published as `insufficient` before their end.

**Cause.** Until a live map confirmed the cluster's clock, nothing limited which frames could time out.

**Fix, in part.** Until then, the second-earliest holder's clock is the limit. It is right with one
clock behind, or with all but two ahead.

**Open.** With four or five clocks ahead, future frames still close. The receivers' clocks were
rejected as a limit on paper: a fleet that boots with late clocks looks the same, and would then
block every map.

**Test.** `test_clocks_ahead_at_a_cold_start_close_no_future_frame`, whose second case is an expected
failure.
