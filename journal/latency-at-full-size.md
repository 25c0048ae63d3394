# 800 receivers miss 200 ms

Recorded by the developers, and confirmed by an independent tester (all models). Open.
`tests/test_full_size_latency.py` states the promises; it needs the whole machine, and has not been run as a test.
[Performance](../docs/performance.md) has the figures.

The fixes of 0.3.0 added about 8% to the receivers' CPU on `mixed` and 20% on `co-sited`, on a machine that had little to
spare. Once answers queue, the planner narrows its queries, a quarter or more of the frames take a third iteration, and
the backlog grows. The host's steal differed between runs, so none of these single 20 s runs on `field` links isolates a cause:

| Experiment | Steal, cores | p50, p99 in ms |
|---|---|---|
| Unchanged | 3.9 | 510, 1,504 |
| Deadlines never extended | 3.4 | 435, 942 |
| The window of 192 frames only for an old backlog | 5.8 | 1,759, 3,878, and 9 frames without an iteration |
| No aggregator ever demoted | 1.8 | 182, 621 |

In the third run, two of eight healthy aggregators were demoted most of the time, which loads the others. That is the
first thing to test, with equal steal; see [overload](overload-deposes-leaders.md). One overloaded loopback run used
only 77% of the measurements, probably through `insufficient` frames. That was not traced.

`co-sited` on loopback is a regression: the exact verifier saturates the coordinator's core, and the backlog grew in
both runs, while 0.2.0 kept pace in its one. The fix stays, because the old verifier saved wrong maps.
