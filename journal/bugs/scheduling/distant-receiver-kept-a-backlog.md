# One distant receiver kept a backlog from draining

**Found by** an independent tester (a model). With one of 32 receivers at a round trip of 0.7 s, a stall of 10 s left maps 17 s late after 45 s, with idle cores.

**Cause.** A receiver kept pace up to a delay of 4 B, so every iteration of every old frame awaited it.

**Fix.** It keeps pace up to B or twice the fleet's delay, as for a live frame's extended wait. The backlog now drains in 12 s.

**Cost.** Backlogs and recovery no longer await a receiver whose round trip is always 0.2 to 0.8 s beside a fast fleet. Live frames never did.

**Tests.** `test_backlog_of_hard_frames_drains_beside_a_distant_receiver` in `tests/coordinator/test_overload.py`, and the mutant `awaited-minority`.
