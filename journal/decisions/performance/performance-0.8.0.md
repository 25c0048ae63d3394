# The performance of 0.8.0

The receivers, their radios, the servers and the link emulator share 32 virtual cores of an AMD EPYC, as root, with mutual TLS,
`mixed` traffic and a fresh seed per run. The first two rows alternated. The others are single runs of 15 s, or of 20 s on a second machine for the smaller fleets.

| Receivers; links; traffic | Steal, cores | p50, ms | p99, ms | Participation |
|---|---|---|---|---|
| 800; `field` | 0.2; 0.0; 0.0 | 102; 97; 97 | 299; 158; 216 | 99.1% |
| The same on 0.7.0 | 3.2; 0.0; 0.2 | 379; 107; 115 | 3,720; 224; 321 | 99.1 to 99.5% |
| 400; `field` | 0.0 | 88 | 154 | 98.9% |
| 200; `field` | 0.0 | 130 | 250 | 99.1% |
| 800; loopback | 0.0 | 47 | 87 | 100.0% |
| 800; `field`; `overlapping` | 0.0 | 146 | 534 | 99.4% |
| `surge` | 0.1 | 299 | 660 | 99.3% |
| `limit-20` | 0.9 | 412 | 773 | 99.6% |
| `co-sited` | 0.1 | 251 | 1,074 | 99.5% |
| `mast-surge` | 0.4 | 3,364, growing | 5,931 | 98.3% |

Every sampled map (10 to 30 per run) equalled SOMP over the whole roster, except in `mast-surge`: 11 of 15 did there, and 10 over their contributors. It has [over 48 channels](../../../README.md#known-issues) at times.
No map had a false channel or was `insufficient`.

The machine has little slack, and hard traffic exceeds it. On the second machine, whose cores were slower, `mixed` had a p99 of 182 ms over 40 s and 235 ms over 15 s.
These are the [stages](../../../docs/tracing.md) of the former run; `python -m benchmarks.time_table` [divides them further](../../decisions/performance/where-the-time-goes.md).

| Stage, ms | Median frames | Slowest 1% |
|---|---|---|
| Frame end to the first answers | 38 | 61 |
| Second query to its answers | 60 | 85 |
| Planning and verifying | 2 | 5 |
| A third iteration | 0 | 33 |
| An earlier frame | 0 | 40 |
| Saving and delivery | 5 | 15 |

## Cores

In the alternating runs.

| Role | Cores | On 0.7.0 |
|---|---|---|
| Receivers | 9.7 to 10.2 | 10.8 to 12.2 |
| Aggregators | 3.6 | 2.6 to 3.3 |
| Solvers | 0.9 | |
| Coordinators; about two thirds are the leader's | 0.6 | 0.9 to 1.0 |
| Holders and gateways | 0.8 to 0.9 | 0.5 to 0.8 |
| Simulated radios and links, which no deployment has | 5.2 to 5.4 | 6.3 to 6.4 |

A receiver takes about 17 MB. Its restart takes about 40 ms of CPU, because it stores its matrix's analysis. A backlog frame costs it 29 to 35 µs with full requests and a warm cache.

## A site's bill

In those runs a receiver sent 630 to 650 B per frame, without TLS and TCP headers, or about 5.5 GB a day. Those runs mostly had [narrow queries](../../../docs/scheduling.md#the-window); others take about 880 B. On 0.7.0 it received 210 to 240 B. The
[measurement log](../../../docs/ingest-protocol.md#the-measurement-log) states the flash writes.
