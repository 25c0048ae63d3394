# Recovery starved under a CPU quota (partly open)

**Found by** an independent tester (a model). With receivers that ran 40 ms of every 240, recovery ran at
under 0.05 times real time, and a backlog drained at under real time.

**Cause.** The recovery window shrank for any late live frame. Live frames that take a second also filled
their window of 96, and recovery opens only behind them.

**Fix.** The window measures the live latency at its minimum size, and shrinks only for what recovery
adds. Learning that latency only when the window happened to reach its minimum failed: it settled at 26.
Live frames get a window of 192, and a stall of the whole fleet marks no receiver as lagging.

**Cost.** Recovery may add a quarter to a live latency that is already over budget.

**Still open.** The original case still fails: recovery at 0.02 and the backlog at 0.55 to 0.9 times real time,
against 0.02 and 0.81 for 0.2.0. The machine was heavily shared, and the receivers managed only about
the live load of 300 iterations a second. With 100 ms of every 300, the backlog drained at 1.25 and recovery
stayed under 0.2. Even with spare CPU, frames that take 2 s fill the window. A window of 384 drained no faster;
a receiver caches only 512 old measurements.

**Test.** In `tests/coordinator/test_lasting_defects.py`:
`test_backlog_and_recovery_outpace_real_time_while_every_receiver_is_throttled`, and the expected failure after it.
