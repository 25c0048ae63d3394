# 800 receivers miss 200 ms

Recorded by the developers, and confirmed by an independent tester (all models). Open.
`tests/test_full_size_latency.py` states the promises; it needs the whole machine, and has not been run as a test.
[Performance](../../../docs/performance.md) has the current figures.

The exact verifier of 0.3.0 added about 8% to the receivers' CPU on `mixed` and 20% on `co-sited`, on a machine that had
little to spare. It stays, because the old verifier saved wrong maps. The receivers, the simulated radios and the link emulator
together saturate that machine, so a little steal by its host turns 0.2 s into seconds.

| 0.3.0: links; traffic | Steal, cores | p50, ms | p99, ms |
|---|---|---|---|
| `field`; `mixed` | 1; 3.5; 3.9; 6.8; 8.1 | 248; 751; 510; 2,710; 2,822 | 849; 1,536; 1,504; 5,439; 5,169 |
| The same, on another machine | 0.2; 1.4; 2.5 | 221; 1,553; 4,399 | 542; 6,658; 5,938 |
| Loopback; `mixed` | 1; 5 | 64; 1,202 | 177; 4,208 |
| Loopback; `co-sited` | 0.1; 1.5; 2; 3; 4 | 218; 3,702; 3,278; 6,436; 5,462 | 2,069; 5,118; 5,243; 8,717; 7,621 |
| Loopback; `overlapping` | 0 | 63 | 250 |

Four mechanisms made an overload worse, and are fixed: [false demotions](../../bugs/scheduling/pause-demotes-aggregator.md),
[old hints](../../bugs/scheduling/backlog-aged-its-hints.md), [early planning](../../bugs/scheduling/overload-kept-planning-early.md) and
[starved simulated radios](../../bugs/testing/simulated-radios-starved.md). The worst runs of 0.4.0 are better than those of 0.3.0, but none was as good
as its best on `field` links, and 0.2.0 is faster than both. A later run on a host without steal gave 0.4.0 a p99 of 360 ms,
against 633 ms for 0.2.0 with 0.9 cores of steal. That is one run each, and does not explain the slow runs with little steal.

Restarting a third of the receivers delayed maps by 2.2 s, against 0.64 s on 0.2.0. A receiver's start now takes twice the CPU: 28 ms for the
fingerprint that finds copied matrices, and 28 ms for the sketches of its columns' correlations. Both prevent wrong maps, so they stay.

Never extending deadlines gave 435 and 942 ms in one run of 0.3.0, at the price of the match over the whole roster.

One `chaos --fault slow-nodes` run at 800 failed to become healthy, and listed receivers as `offline`. Another process was
filling the machine's memory, and every node stalled for over a link timeout. It has not been repeated.
