# Performance of version 0.2.0 on one machine

## Method

800 receivers, their radios, the servers and a link emulator share 32 virtual Intel Xeon cores, as root,
with mutual TLS and default settings, at commit 6abf56b. The machine is 80% busy, and its speed varies by
a fifth from minute to minute, so the tail varies widely. The emulator was a compiled one that uses two
cores. That of `bench --links field` uses four, and gave a p99 of 602 ms at b66b951.

## `mixed` traffic on `field` links

Runs of 60 s on three new datasets. Every sampled map (30 to 100 a run) equalled SOMP over the whole roster.

| Version | p50, ms | p99, ms | Participation |
|---|---|---|---|
| This one | 125, 144, 134 | **247, 301, 278** | 98.9, 98.9, 99.0%; cellular links 93 to 94% |
| b66b951, alternating with the next row | 172, 251, 175 | 387, 843, 896 | 98.7 to 99.0% |
| 0.1.0 (2 maps sampled a run) | 466, 545, 511 | 815, 1,315, 1,061 | 99.98% |

b66b951 differs by one deadline rule, and other work used up to two cores during its last two runs and
those of 0.1.0. With 400 receivers, which leave half of the machine idle, p99 is 150 ms at 99.3% participation.

## Other conditions

One 10 s run each, so the first second, which has the longest latencies on `mixed`, often decides p99.
No frame was `insufficient`. The 4 to 10 sampled maps of each equalled SOMP over their contributors.

| Links; traffic or fault | p50, ms | p99, ms | p99 after 2 s | Target | Participation |
|---|---|---|---|---|---|
| `wired`; 20 s at b66b951 | 118 | 310 | 233 | 110 | 99.0% |
| `lan` | 92 | 327 | 173 | 45 | 99.4% |
| `congested` | 131 | 230 | 195 | 200 | 99.0% |
| `field`; 10% of the receivers slow | 429 | 1,170 | 1,190 | 200 | 99.0% |
| `field`; a slow aggregator | 163 | 369 | 256 | 200 | 98.6% |
| `field`; a slow server | 126 | 631 | 215 | 200 | 99.2% |
| `field`; `limit-20` | 633 | 1,426 | 1,117 | 280 | 99.7% |
| `field`; `surge` (maps not checked) | | | 1,096 | 280 | |
| `field`; `co-sited` | 1,296 | 1,848 | 1,857 | 400 | 99.7% |
| `field`; 20 cores in all | 1,393 | 2,235 | 2,255 | 200 | 98.2% |

A slow node is suspended for 60 ms of every 100. On loopback without TLS, `replay` had p50/p99 of 47/95 ms
over 6 s, shortly before 542b1a1. 0.1.0 is faster there, with 37/66, because its fusion rule computes less.

## Cores

| Role | `mixed` | `co-sited` |
|---|---|---|
| Receivers | 13.7 | 17.7 |
| Aggregators | 3.8 | 3.6 |
| Coordinators | 0.8 | 0.9 |
| Holders and gateways | 0.7 | 0.3 |
| **Nodes** (target: 14) | **19.0** | **22.5** |
| Radios and link emulator | 5.2 | 5.4 |
