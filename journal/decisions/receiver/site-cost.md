# The cost of a site: live, idle and overloaded

**Problem.** At 800 receivers on an EPYC with AVX2, receivers took 12.7 cores and their simulated radios 3.5. The first second
of a run was its tail, a receiver's second link waited up to 600 ms, and after an overload receivers stayed at 30 cores.

**Method.** `benchmarks.receiver_cost` runs 100 real receivers on four cores, with `field` links, a request every second tick, and the
recorded queries of 800. Figures are µs of CPU per receiver and frame. Other jobs moved them by a third between runs, so old and new ran
at the same time on two sets of cores, which were then swapped. **Nothing here was measured at 800 receivers.** `perf` had only its software clock.

## Result

| Four pairs | Before | After |
|---|---|---|
| Receiver | 144; 152; 156; 154 | 124; 126; 132; 128 |
| Simulated radio (harness) | 42; 45; 44; 43 | 32; 32; 33; 32 |
| Link emulator (harness, unchanged) | 37 to 42 | 39 to 42 |
| Request to answer, p99, ms, with the link | 84 to 87 | 50 to 52 |
| A probe on the other link, p50, ms | 398 to 426 | 21 to 22 |

## The split, and the roofline

From one profile of 123, taken before the scan's blocks were narrowed. A frame has half a wake-up.

| Part | Measured | Floor | Basis |
|---|---|---|---|
| Scans | 25 | 10 | Slightly over two scans of 8 operations per 32 bytes, 4 per cycle; 147 kB per wake-up at 20 GB/s |
| Fits, proposals, parsing, levels | 29 | 14 | Their warm times |
| Kernel | 29 | 25 | A process that only echoes ([wake-up](receiver-wake-up.md)) |
| Interpreter and NumPy: two exits a second | 19 | 5 | Their warm arithmetic and checksums |
| OpenSSL and the C library | 19 | 3 | Two records at an assumed 1.5 |

So a receiver is at about twice its floor, and what remains is flat: no function but the scan exceeds 7%. Most of the gap is cache misses after
each wake-up, so the number of wake-ups is the largest lever. An answer of over 1,420 B takes two segments, which Linux
acknowledges at once. Such a request costs about four packets instead of two.

## Changes

| Change | By itself |
|---|---|
| The loop waits on the server's `epoll`, serves both aggregators alike, and sends the heartbeats | Exits 4.1 → 2.1 a second; 134 → 123 in consecutive runs. `epoll` costs about 3 more than a blocking read |
| `vpmaddubsw` on nibbles. The earlier fallback for CPUs without VNNI widened every byte | A frame's answers: warm 44 → 29, cold 47 → 34. They are identical |
| Blocks of 32 channels, because 64 spilled AVX2's registers | Within the noise. The VNNI form was compiled and read, but no such CPU was available |
| The kernel classifies an idle radio's frames (the *gap*) | 30 to 45 ms a second → about 3 |
| The window admits frames behind the saved maps, and reopens within a backlog | Closed 373 → 70; `insufficient` 410 → 81; live was about 135 |
| The loop also runs without any aggregator | 528 → 98, with its redials |
| No stale `EPOLLOUT` | After `experiments.overload`: 19 to 24 ms a second → 10 to 16; 14 before the overload |
| Simulated radios encode and encrypt five frames at a time, and only write at each frame's end | The last of 50 measurements leaves after 0.9 ms instead of 2.0 (p99 2.9 and 4.2); the first after 0.2 |

**The start.** Page faults and the clock proof were suspected. In fact a fleet with idle radios cost three times as much as a live one,
because every request reached the interpreter. So the machine was overloaded, and the pacing inflated, before the first frame. One interpreter step of
about 1.2 ms remains at the first measurement. Deferring it would delay `is_radio_sending`, on which the outage timer relies.

**The spin.** A write that emptied a link's backlog left `EPOLLOUT` armed, so any node could spin until that link's next backlog. The old receiver loop
happened to reset the interest at each exit, and the new one did not. A count of events by kind found it: 87 a second, with almost no flush.

## Not kept

| Option | Result |
|---|---|
| Other prefetch distances, or none | A cold scan takes 10.2 to 12.1 µs, against 10.8. One prefetch per two lines takes 21.7 |
| Four interleaved streams | 8.8 µs in isolation, and nothing in two pairs of runs |
| `prefetchnta`, to keep the matrices out of L3 | At most 3% in two pairs, which is within the noise. It would bypass L2 on Intel |
| Fewer local steps | No gain on `mixed`, where they are rare. With one, `hopping` takes 2.81 iterations instead of 2.38 |
| One pass for all tasks of a request | Not built. It shares 3 of 8 operations, and the copy is already read from memory only once |
| A bound on the diagnosis | A wall-clock sampler blamed it for 38% of an overload. By thread CPU time it takes 0.4 to 0.9 ms a second in every phase |

The simulated radio no longer runs exactly the `send` of a real one, which [an earlier entry](../testing/benchmark-harness.md) had avoided. It shares the state
machine and the link, and `chaos` still uses the plain client.

**Still slow.** While a radio sends only invalid values, or a link has unsent answers, every wake-up takes the interpreter.
