# Performance of versions 0.4.0 to 0.6.0 on one machine

These figures were the manual's until 0.7.0. Their simulated radios and link emulator cost about 2 cores more than today's.

## Latency

800 receivers, their radios, the servers and a compiled link emulator share 32 virtual cores, as root, with
mutual TLS and default settings. The machine has little spare capacity, so the cores that its host takes (steal)
decide much of each result. All runs use `bench`.

| Links; traffic | Version | Seconds | Steal, cores | p50, ms | p99, ms |
|---|---|---|---|---|---|
| `field`; `mixed` | 0.4.0 | 25 | 0.0 | 119 | 360 |
| | 0.4.0 | 20; 20; 20; 30 | 0.5; 1.3; 0.4; 0.1 | 598; 797; 1,406; 1,496 | 1,792; 3,281; 2,268; 3,304 |
| | 0.5.0 | 20; 25; 20 | 0.0; 8.5; 10.1 | 116; 13,755; 18,613 | 179; 21,498; 26,906 |
| The same, alternately on a third machine | 0.5.0 | 20 each | 1.0; 1.2; 0.0 | 1,616; 1,458; 732 | 2,608; 2,354; 2,002 |
| | 0.6.0 | 20 each | 0.3; 0.6; 0.1 | 647; 1,149; 579 | 1,648; 1,801; 1,166 |
| `field`; `mixed` | 0.2.0 | 30; 25 | 0.3; 0.9 | 221; 219 | 472; 633 |
| Loopback; `mixed` | 0.4.0 | 90; 15 | 0.0; 10.0 | 94; 4,596 | 323; 6,437 |
| | 0.5.0 | 15 | 7.1 | 1,370 | 6,634 |
| The same, alternately on a second machine | 0.4.0 | 15 each | 0.0; 0.3; 0.1 | 80; 96; 84 | 825; 348; 345 |
| | 0.5.0 | 15 each | 0.3; 0.2; 0.0 | 137; 132; 97 | 437; 400; 317 |
| Loopback; `overlapping` | 0.4.0 | 90 | 0.0 | 66 | 216 |
| Loopback; `co-sited` | 0.4.0 | 90 | 1.0 | 1,981 | 5,351 |
| | 0.2.0 | 25 | 0.5 | 566 | 3,329 |

The three 20 s runs of 0.4.0 used a second machine of that size, and had a participation of 96.5 to 99.6%. The 90 s run of `co-sited` shared memory
bandwidth with another process. Latency fell during each 90 s run. With 7 cores of steal or more, the backlog grew, and one run had three
`insufficient` frames. All 30 sampled maps of each sampled run equalled SOMP over the whole roster, except one of that run, which equalled it over its contributors.
Other links, traffic and faults were last measured on [0.2.0](performance-0.2.0.md).

## Cores

In the runs of 0.4.0 without steal, and that of `co-sited`:

| Role | `field`; `mixed` | Loopback; `mixed` | `overlapping` | `co-sited` |
|---|---|---|---|---|
| Receivers | 10.6 | 12.6 | 11.8 | 14.3 |
| Aggregators | 3.7 | 4.3 | 3.6 | 3.2 |
| Coordinators | 0.8 | 0.9 | 0.7 | 1.0 |
| Holders and gateways | 0.7 | 0.7 | 0.5 | 0.3 |

A receiver's start under `up` takes about 115 ms of CPU in its first 0.25 s (0.2.0: 55 ms), mostly to analyse its matrix.

## A site's bill

Per receiver and day, with `mixed` on `field` links, a site sends about 7.3 GB and receives about 2.2 GB on
the wire. That was measured on 0.2.0, whose answers were about a tenth smaller, with slightly more frequent requests on fibre links. The
[measurement log](../../../docs/ingest-protocol.md#the-measurement-log) states the flash writes.

## Roofline

`python -m benchmarks.roofline DIRECTORY` on 0.2.0 and 32 Intel Xeon cores, without TLS or link delay:

| 800 receivers, 32 cores | Measured |
|---|---|
| Reading the float32 matrices (839 MB); their 4-bit copies | 6.9 ms at 121 GB/s; 0.87 ms |
| An empty tick through the tree | 3.7 ms |
| Wake-up and sockets, per receiver and tick | 75 µs |
| Receiver arithmetic per frame, warm | 60 µs |
| Fusion rule per frame | 1.3 ms |
| `fdatasync` | 0.11 ms |
| Floor of latency, with two iterations | 13 ms |
| Floor of cores, with a request every tick | 11 |

On `field` links the network sets the floor: one and a half round trips of a cellular link are about 60 ms.
