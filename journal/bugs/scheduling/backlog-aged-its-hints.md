# A backlog made its own frames more costly

**Found by** the developers (models). With 800 receivers on `co-sited`, the backlog grew in every run that lost a few cores
to the host. Those runs took 3.5 iterations per frame, and the ones that kept pace about 2.7.

**Cause.** A first query fits the channels of the newest results. With 192 frames in flight those are about a second old, and
the masts have moved. The first iteration then only discovers the carriers. Offline, on the same 192 frames:

| Hints | Iterations | Bytes |
|---|---|---|
| Results 3 frames old | 2.56 | 1,500 |
| A result 25 frames old | 2.98 | 1,759 |
| Results 100 frames old | 3.40 | 2,042 |
| None | 3.41 | 1,592 |
| The prediction of a frame 4 earlier, after its first iteration | 2.98 | 1,652 |
| That frame's result | 2.70 | 1,480 |

So any delay raised the cost on every node, and with it the delay. The history also kept only the 16 highest frames, so a second
pass of recovery had no useful hints. And each step of the coordinator examined every frame in flight.

**Fix.** A backlog solves every 16th frame first, and the others take the nearest result as their hint. Deferred frames do not
count toward the window, so the throughput on long links stays. A step between ticks skips the frames without new answers.
Crowding evidence is now pooled in frame order, since a crowded key frame would make earlier, clear frames `saturated`.

With cheap round trips, the planner's first skip now tolerates 1.2σ of error instead of 2.5σ, and it draws a third of the samples.
It had spent most of a query on steps that the verifier skipped. That saves a fifth of the bytes and a tenth of the planning, and
adds 1 to 5% to the iterations.

With the real coordinator and aggregators in virtual time, 800 receivers and round trips of 0.3 s, a backlog's frames took 3.04
iterations instead of 3.51 (0.2.0: 3.30), before that planner change. The coordinator's time fell by about 15%, in one noisy run each.

**Tried without gain.** A wider first scan (3.40 with old hints), a price of 1,500 B (2.49 for 5% more bytes), 1,500 B of states
(2.44 for a third more bytes), and the costly stages from the third iteration (2.57). Nearly every extra iteration is a near-tie inside
a carrier, whose next state no sample had. Waiting only for a neighbour's prediction, also in live frames, gained half as much, delayed
live maps, and slowed recovery on long links.

**Cost.** A backlog's maps wait for about three more round trips. Receivers keep 1,024 old frames instead of 512: 128 KiB more.
Live frames are never deferred, so a fleet with just enough CPU for good hints stays 3 to 5 s behind (calculated).

**Tests.** `tests/coordinator/test_hint_history.py`, and `test_backlog_pools_its_frames_in_order` in
`tests/coordinator/test_status_decider.py`.
