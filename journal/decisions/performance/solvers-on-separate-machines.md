# The pool of solvers on separate machines

## Questions, written before each cluster was started

1. **800 receivers, 72 cores.** On one 32-core machine, 800 receivers with their radios and emulated links use 25 cores, and answers queue for 6 to 12 ms at each hop.
   `co-sited` traffic overloads it. 400 receivers have a median of 89 ms, but need more iterations. So one machine cannot show whether the protocol meets 100 ms on `mixed`,
   and 200 ms on hard traffic, when the sites have their own processors. What is the latency then, and which stage limits it?
2. **800 receivers, 130 cores.** The first cluster measured its own overload: 80 receivers and their tunnel on four cores, and every cellular link on one machine. On one machine, every slow episode that remains coincides with steal.
   With 40 receivers per machine, and the cellular ones on four, is p99 under 100 ms? Does the loss of the leader's server, or of its site, stay within 500 ms and 1 s when its processes share no core with the survivors?

## 800 receivers

Commit 410418b, before the ticks' lead and the floor on pacing. 16 virtual machines: a subscriber, five servers of 6 cores, and ten of 4 cores with 80 receivers each. The `field` delays and losses
applied between sites, without the bandwidth cap. Three consecutive runs of 20 s of `mixed`, with TLS; the cluster was held for about four minutes.

| p50; p99; maximum, ms | Participation; cellular | First answers; second quorum; stragglers, ms | Steal of the worst server; of the worst site |
|---|---|---|---|
| 208; 478; 519 | 95.7%; 78.7% | 60; 67; 51 | 27%; 25% |
| 183; 308; 394 | 96.5%; 84.0% | 53; 62; 45 | 21%; 24% |
| 190; 383; 470 | 93.9%; 66.2% | 54; 61; 48 | 18%; 31% |

Every map was `ok`, and none had a false channel. The maps were not compared with SOMP.

**The question is not answered.** These machines were a harder case than the one shared machine. Their hosts took up to 31% of their time, and the tunnels between them took 16 cores, more than the 14 of all receivers.
The sites were 50 to 82% busy. The cellular links were all on one machine, which lost 12 to 18%, so the slowest links were also the slowest processors.

What the run shows: the wait for stragglers is five times that on one machine, and participation still misses 98.5%. R is a quantile over receivers, but steal delays all 80 of a machine at once, for tens of milliseconds.
The busiest aggregator took 0.63 core, the leader 0.43 and a solver 0.27.

A further run needs half as many receivers per machine, and cellular links on several machines. Larger fleets were not run: on hosts in this state, they would measure the same steal.

## 800 receivers on 130 cores

Commit 16ee225. Five servers of 8 cores, which also ran the aggregators, and 22 sites of 4 cores with up to 40 receivers each, the cellular ones on four. Three consecutive runs of 20 s of `mixed`.

| p50; p99; maximum, ms | Participation; cellular | First answers; second quorum; stragglers, ms | Steal of the worst server; of the worst site |
|---|---|---|---|
| 290; 556; 652 | 93.0%; 91.1% | 58; 108; 43 | 62%; 57% |
| 286; 567; 639 | 91.6%; 89.5% | 50; 107; 35 | 61%; 52% |
| 330; 635; 704 | 95.5%; 94.5% | 62; 123; 45 | 61%; 51% |

**The guess that the first cluster had measured its own overload was wrong.** The sites were only 18 to 39% busy, and the result was worse. Two servers, with their aggregators, and four sites lost 26 to 62% of their time throughout, while about half of the machines lost under 7% in the first two runs.
The tunnels took 17 cores, and 0.77 core, in one process, on a server with two aggregators. No fault was injected, and the maps were not compared with SOMP. The next attempt [chooses its machines](fleets-on-selected-machines.md).
