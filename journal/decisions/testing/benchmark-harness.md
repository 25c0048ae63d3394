# A cheaper benchmark harness

**Problem.** At 800 receivers on `field` links, the link emulator took 4.0 cores and the simulated radios about 5, on
the machine that they measure. The goal was under 4 together, with the same data, delays and losses.

Figures are from 4 or 6 cores of a busy AMD EPYC guest, with 48 to 150 receivers. CPU times vary by a fifth between runs,
so variants alternate within one process where that is possible. Map latency varied threefold and decides nothing here.
**Nothing below was measured at 800 receivers.**

## The link emulator

`perf` put 40% of the Python forwarder in user space. Compiled, it has 14% there. The rest is the kernel: a write to a TUN
device runs the receiving side's IP and TCP input and wakes the reader, all charged to the writer, about 6 µs a packet.
Each forwarder also pays about 0.04 core for its 2,500 wake-ups a second.

`experiments/link_delays.py` sends 20,000 UDP packets a second to 200 receivers, with no cluster:

| Forwarders | Cores | Fibre p10, p50, p90, ms | DSL | Cellular |
|---|---|---|---|---|
| Python, 5 | 0.50 to 0.57 | 5.63, 6.15, 6.61 | 10.85, 11.86, 12.89 | 18.64, 20.66, 22.63 |
| Compiled, 5 (kept) | 0.37 | 5.63, 6.15, 6.64 | 10.87, 11.89, 12.90 | 18.62, 20.64, 22.63 |
| Compiled, 1 | 0.16 to 0.20 | 5.61, 6.10, 6.54 | 10.87, 11.85, 12.86 | 18.63, 20.77, 22.64 |

The compiled loop lost 0.09% and 0.51% of 200,000 DSL and cellular packets, against the nominal 0.1% and 0.5%.

**Wrong guess: that table was enough.** One forwarder for 200 receivers was in `main` for 23 minutes. Then UDP probes
went through a fibre link during a real `bench`:

| Forwarders | Receivers on 6 cores | Cores | One-way p50, p90, p99 of each run, ms |
|---|---|---|---|
| Python, 5 | 150 | 0.89 to 0.94 | 6.5, 8.5, 13; 6.7, 9.7, 18; 6.8, 10.3, 18 |
| Compiled, 1 | 150 | 0.48 to 0.56 | 8.3, 35, 52; 8.1, 31, 55; 9.6, 42, 60 |
| Compiled, 2 | 150 | 0.58 to 0.60 | 6.7, 9.6, 23; 7.0, 13.8, 43 |
| Compiled, 5 (kept) | 150 | 0.69 | 6.4, 8.1, 12 |
| Compiled, 1, `SCHED_FIFO` | 150 | 0.58 | 6.2, 6.7, 7.7 |
| Python, 3 | 100 | 0.85 to 0.89 | 6.7, 9.0, 12; 6.4, 7.7, 10; 6.5, 8.1, 11 |
| Compiled, 3 (kept) | 100 | 0.59 to 0.66 | 6.5, 7.8, 10; 6.5, 7.8, 10; 6.4, 7.3, 9 |
| Compiled, 3, `SCHED_FIFO` | 100 | 0.60 to 0.73 | 6.2, 6.6, 7.0; 6.2, 6.6, 7.2; 6.2, 6.7, 7.9 |

A process that needs half a core in bursts exceeds its fair share among hundreds of runnable receivers, even at
niceness −15: it waited for a core for 1.4 s in 4. So each group of 50 keeps its own forwarder, and the gain is 27%.

`SCHED_FIFO` removes that wait, and would allow fewer forwarders. It was not kept. It needs privileges, so runs with and
without them would differ by much more than today. It also makes the links faster than those of earlier figures, and the maps were
slower with it in four of five comparisons, for a reason that we did not find.

Not built: segmentation offload would drop whole bursts instead of packets, and receive packet steering would only
charge the same work to another process.

## The radios

In µs per radio and frame, with 48 radios in one process and TLS:

| Change | Before | After |
|---|---|---|
| Emitters drawn in compiled code (warm, per process and frame) | 77 | 10 |
| Columns stored channel first, so that a frame reads contiguous blocks | 7.0 | 0.8 |
| All radios polled in one frame, instead of two in each | 6.5 | 3.3, and 1.0 to 1.3 as a median |
| Five frames computed at a time (the whole process) | 32.6 | 28.8 |
| Ten frames: not kept, since `chaos` switches the scenario 100 ms ahead | 32.6 | 27.6 |

The process also wakes once per frame instead of twice, which was not measured alone. A hash over the emitters and
measurements of 302 frames of every scenario is unchanged. Together, at 125 receivers on `field` links in three
alternating pairs, 55 to 58 µs became 35 to 41. A replay only gains from the polls, the wake-up and the batches: 32.1 became 26.0.

What remains is `Radio.send`. Every radio's objects, TLS state and two sockets have left the caches after 10 ms:

| Send path | µs |
|---|---|
| `Radio.send`, unchanged (kept) | 27.6; 29.1 |
| Without the machine's queue and outbox | 25.3 |
| All radios submit, then all send | 28.1 |
| Separate passes to encode, encrypt and send | 25.0 |
| Python's bookkeeping, then one compiled loop over all links | 22.7 |
| Of which OpenSSL and the kernel, the floor. On loopback the sender also runs the receiver's TCP input | 15.5 |

The compiled loop would save half a core of 32 at 800 receivers, but the benchmark would no longer run the client that real
radios use. So the client is unchanged.

**The goal is probably missed.** Scaled to 800 receivers, the radios take 2.3 to 3 cores and the links about 2.9.
The floors are about 1.5 and 2.5 at today's packet count, so a sum under 4 needs fewer packets from the product.

## Cores for the servers

[Earlier trials](../receiver/compiled-links.md) gained from reserved cores only near a large machine's capacity, and
[lost beside other jobs](../scheduling/scheduling.md). So the product still pins nothing, and only `bench` divides its
affinity mask, from 16 cores on. The servers use about 4.5 cores at 800 receivers and get 8 of 32, or 6 of 24. That
share is an estimate; `--server-cores` varies it, and `idle_server_cores` shows what it wastes.

## Server cores at 800 receivers

`field` links, `mixed`, 15 s, p50 / p99 in ms. The two hosts were of one type; the radios' fixed work took 3.4 cores on the first and 4.3 on the second.

| Host | 8 server cores | All share all |
|---|---|---|
| Faster | 138 / 624; 133 / 369; 133 / 634 | 145 / 499; 148 / 401; 130 / 325 |
| Slower, about 1 core of steal | 18,068 / 21,048; 18,574 / 24,927 | 634 / 1,333; 1,363 / 2,780 |

**Wrong guess:** that a quarter of the cores would be a safe default. The servers leave 3 of their 8 idle, while the sites need all of the other 24 on the slower
host. The overload then changes leaders, and elections take seconds of the median frame. So the default is 0. Two of the faster host's runs were under a profiler.
