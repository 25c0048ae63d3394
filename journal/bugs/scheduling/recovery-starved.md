# Recovery starved under a CPU quota (partly open)

**Found by** an independent tester (a model). With receivers that ran 40 ms of every 240, recovery ran at
under 0.05 times real time, and a backlog drained at under real time.

**Cause.** The recovery window shrank for any late live frame. Live frames that take a second also filled
their window, which congestion halved to 96, and recovery opens only behind them.

**Fix.** The recovery window measures the live latency at its minimum size, and shrinks only for what recovery
adds. Learning that latency only when the window happened to reach its minimum failed: it settled at 26.
Live frames always get a window of 192, and those past their fourth iteration do not count toward it. A stall
of the whole fleet marks no receiver as lagging.

**Cost.** Recovery may add a quarter to a live latency that is already over budget. An overload has up to 512
frames in flight.

**Still open.** The original case still fails. These runs shared the machine with other work:

| Cores for 40 receivers and the servers | Backlog drain, times real time | Recovery |
|---|---|---|
| 3 | 0.39 | 0 |
| 7 | 0.92 | 0.14 |
| 19 | 1.15; 1.36 | 0.16; 0.34 |

Up to seven cores the rate is proportional to the cores, so the throttled receivers lack the CPU for the live load.
With 19, each iteration still takes one or two throttling periods, and the coordinator uses up to its whole core. Both
finish then, but miss the promised twice real time. A window of 384 drained no faster. Standing queues cannot size the
window, because throttling gives every iteration the same delay as a queue would.

On four cores the receivers got 0.4 of a core in total, and need 0.9 for the live load alone. There 0.2.0 also fell behind, at
0.62 times real time against 0.34. In virtual time, with ample CPU and 2 to 7 iterations per frame, a 10 s outage takes 11 s to recover. The first
5 s measure the live latency at the minimum window. A baseline from before the outage would save them, but had
[kept the window full](../../decisions/scheduling/unrecovered-frames.md#at-800-receivers) at 800 receivers.

**Given up.** In every run above, recovery got about the rate by which the backlog drain exceeded real time, so it no longer starves beside spare
capacity. The rest needs cheaper or fewer iterations.

**Later.** With [a baseline of the queueing](../../decisions/scheduling/old-frames.md#one-rule-for-both-windows), a throttled fleet with ample CPU recovers at twice real time in virtual time.
On three cores the original case still fails: the receivers get 0.25 core in total, because the servers have priority during the 40 ms in which they run.

**Tests.** In `tests/coordinator/test_lasting_defects.py`:
`test_backlog_and_recovery_outpace_real_time_while_every_receiver_is_throttled`, the test after it, and
`test_throttled_fleet_recovers_at_twice_real_time`.
