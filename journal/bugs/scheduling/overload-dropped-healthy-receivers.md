# An overload dropped healthy receivers from permanent maps

**Found by** an independent tester (a model). With 300 receivers on four cores and `limit-20` traffic, maps were up to 47 s late and used 68 to 85% of the measurements. 39 to 64% equalled SOMP over the roster.
With one starved solver, maps listed up to 11 of 32 prompt receivers as `late`, while their sums lay in its sockets.

**Cause.** Deadlines and rounds passed in real time, whatever held the answers. The tail of a queue that the window had created counted as slow, and a frame that opened on time kept its deadlines however late it became.

**Fix.** [Waits end on evidence about the receivers](../../decisions/scheduling/evidence.md). The first case now has 99.9 to 100% participation and a match of 100%. In the second, all of 9,098 maps had every receiver.

**Cost.** A slow aggregator now delays maps instead of losing its receivers. A receiver that stops during a backlog is awaited for about 0.2 s longer, for the two confirmations.

**Tests.** `tests/coordinator/test_overload.py`, and the simulator's `bottleneck` mode with its mutants.
