# The aggregation tree

**Problem.** Each tick needs the sum of 800 answers. An aggregator's time grows with its receivers,
and the coordinator's with the number of aggregators, because a sum with proposals holds 8 KiB of
votes however few receivers are in it. The starting design guessed 50 receivers per aggregator.

    python -m benchmarks.report tree

## Fan-in

800 receivers on 32 shared cores, `mixed`, 8 to 10 s per run, a fresh seed each, three rounds. Every
run is listed. Every receiver contributed to every map of the completed runs. Accuracy was not
sampled: integer sums do not depend on the tree. Steal is the peak, in cores, that the host took in
one second. Cores are summed over the nodes of a role.

| Aggregators | Round | p50 ms | p99 ms | Aggregator cores | Coordinator cores | MB/s to coordinator | Steal |
|---|---|---|---|---|---|---|---|
| 1 | 3 | 415 receivers connected after 32 s; stopped | | | | | 0.5 |
| 4 | 1 | 45 | 84 | 3.1 | 0.36 | 7 | 1.4 |
| 4 | 2 | 45 | 70 | 3.0 | 0.36 | 7 | 0.3 |
| 8 | 1 | 30 | 36 | 2.6 | 0.36 | 14 | 0.2 |
| 8 | 2 | 33 | 47 | 3.4 | 0.45 | 15 | 0.2 |
| 8 | 3 | 114 | 405 | 2.8 | 0.56 | 18 | 6.0 |
| 16 | 1 | 34 | 56 | 3.9 | 0.55 | 29 | 0.9 |
| 16 | 2 | 46 | 88 | 4.5 | 0.63 | 30 | 2.4 |
| 16 | 3 | 72 | 134 | 4.7 | 0.66 | 33 | 3.8 |
| 32 | 1 | 40 | 93 | 6.1 | 0.75 | 63 | 1.6 |
| 32 | 3 | interrupted at the run's 34 s limit | | | | | 5.2 |
| 64 | 1 | 634 maps in 53 s; stopped | | | | | 0.5 |
| 64 | 2 | 84 | 134 | 8.5 | 0.98 | 146 | 0.5 |

Rounds 2 and 3 came after a change that stops the coordinator from reissuing every slow query, which
may be why 64 aggregators collapsed only in round 1.

**8 is best.** Latency alone does not prove it, because it follows steal: of 8 and 16, the one with
less steal won each round. CPU time does, in every round: against 16, the aggregators use 1.1 to 1.9
fewer cores and the coordinator receives half the bytes. With 4, each aggregator is 75% busy and
serves 200 sockets in series, and the median is 45 ms with or without steal. The default is
therefore 100 receivers per aggregator.

The guess that more aggregators would shorten a tick was wrong. They add processes that compete with
the receivers for cores, and sums for the one process that cannot be split.

The price of a larger fan-in: when one of 8 aggregators fails, 12.5% of the receivers are missing
until they reach their backup, against 6.25% with 16.

## Larger rosters

On [separate machines](../performance/separate-machines.md), 4,000 receivers with 40 aggregators saturated the
coordinator: p50 769 ms, p99 1,976 ms. With 20, each at 0.8 to 0.9 core, it used 0.93 core: 240 and
437 ms. The default count is therefore √(receivers / 10) where that is less than one per 100.

## No aggregators

Not built. The coordinator would take over the aggregators' work, which was never under 2.6 cores,
and it is one thread. One aggregator for all 800 is the nearest measurement, and it did not finish
connecting its receivers. Merging the roles could suit a roster of about 100, where it would save one
hop, but it would be a second code path for the case that is already fastest.

## A second level

Not built. The coordinator costs about 0.33 cores plus 0.011 per aggregator, so one level ends near
60 aggregators. At 100 receivers each, 4,000 receivers need 40, or about 0.8 cores; at 50 each they
need 80, which exceeds one core. That is an extrapolation from one machine.

A second level adds a hop each way to each of a frame's three or more iterations. At 800 receivers
it could save at most 0.1 of the coordinator's cores. It becomes necessary at about 6,000 receivers;
sums merge with one operation, so aggregators can be stacked then. Sparse votes would raise that
limit too, and should be tried first.
