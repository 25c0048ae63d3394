# The CPU time of hard traffic

**Problem.** On `co-sited`, 800 receivers with their radios and `field` links take 22 of 32 cores, and an aggregator is busy half of the time.
The goal was to cut the cost of each state, scan, answer byte and partial sum, with every answer's bytes unchanged. **The gain is a few percent,** because the profile is flat.

**Method.** An Intel Xeon (Emerald Rapids) guest. `perf` sampled the real processes of one `bench`, and a `SIGPROF` handler their Python stacks. One aggregator's queries and answers of that run were recorded,
and replayed for each change. The replay's answers have one hash before and after, with AVX-512 and with AVX2.

## Where the cores go

| Role | Cores | Parts |
|---|---|---|
| Receivers | 11.5 | Kernels 4.9 (fits and states 1.7, scans 1.0, Gram matrices 0.7); interpreter and NumPy 2.4; Linux 2.3; OpenSSL and the C library 1.5 |
| Aggregators | 3.7 | Reading 0.7; sums 0.6; sending 0.55; decoding and filing answers 0.5; orders 0.25, half of it decoding queries; `epoll` 0.3; membership 0.15; ticks 0.12 |
| Link emulator | 2.6 | Linux 2.3, of which waking readers and switching tasks are 1.0 |
| Radios | 1.9 | Measurements 0.5; encoding and encrypting 0.5; sending 0.5 |
| Solvers | 1.4 | Interpreter 0.65; the planner's kernels 0.3; adding sums 0.01 |

Most queries have about 30 ordered candidates, 1 to 18 states and one scan. Half of an aggregator's sums have at most nine receivers.

## Kept

| Change | Before, µs | After, µs |
|---|---|---|
| Eight inner products share one reduction; the factorisation takes two vectors per pass, and reads its pivot from the result. Per query, warm | 13.3 | 12.2 |
| Then states are walked by their set bits | 12.2 | 11.4 |
| Both, with 48 receivers in turn | 18.4 | 16.0 |
| Both, warm, compiled for AVX2 | 16.7 | 15.9 |
| An aggregator gets a query's layout from the receiver's check, and builds no `Query` | 15.2 | 0.7 |
| Decoding a proposal clears its bits instead of shifting them out. A sum of 80 | 114 | 92 |
| Encoding visits only non-zero votes. Sums of 1, 4, 12 and 30 | 6.9; 13.2; 8.8; 10.8 | 4.1; 5.5; 4.3; 4.8 |

By the profile's counts that is about 0.5 core in the receivers and 0.2 in the aggregators. [Whole runs](../receiver/synchronized-wake-ups.md#the-first-measurement-in-the-kernels) cannot resolve it: the radios' unchanged work varied by 15% between them.

## Roofline

| Part, µs | Floor | Basis | Now |
|---|---|---|---|
| Gram matrix of 31 vectors | 0.8 | 4,000 multiply-adds, two per cycle | 1.7 |
| Factorisation | 1.1 | 30 dependent pivots, four cycles per earlier row | 1.4 |
| A scan from L2; from L3; from memory | 2.0 | Ten vector operations per 128 bytes, two per cycle; one core reads 27 and 14 GB/s | 2.9; 5.5; 10.4 |
| Adding an answer of 700 B with 226 proposals | 0.6 | Six dependent operations per proposal | 1.1 |

In the real run a query took 23 µs where the replay took 13 to 18. The rest is cache misses after each wake-up, and probably a busy sibling thread. No function above has a factor of two left that matters to the machine.
What stands in the way is the cost per request: a wake-up, four system calls and four TLS records at a receiver, and two packets through the emulator.

## Not kept

| Option | Result |
|---|---|
| Eight accumulators in one pass of the Gram matrix | 11.2 instead of 11.4 with AVX-512, but AVX2 spills them: 16.7 instead of 15.9 |
| Prefetching the scan's matrix into L2 only, 32 to 256 rows ahead | 10.2 to 11.7 from memory, against 10.4; 10% slower from L2 |
| Two accumulators in the scan | 2.97 → 2.52 in a loop of scans, and nothing in whole queries (11.4) |
| GFNI to extract the high nibbles | 2.95 → 2.81, and nothing from L3 |
| A compiled task table | Not built. A step files about three payloads per task, so its bookkeeping per task would cost what it saves |
| Time slices of 0.1 or 0.5 ms (`sched_setattr`), or niceness −20, for the servers, radios and links | Alternating every 1.5 s of `mixed` on 22 cores: medians of 90 to 98 ms against 91 to 98. Aggregators waited as long for a core |
| `SCHED_FIFO` for the same | 91 to 94 ms, and no wait for a core. It needs privileges, and a spinning server would stop its machine |
| CUBIC or Reno instead of the host's BBR | [No faster](../transport/tcp-options.md#answers-of-several-segments) |
| Cheaper radios and links | Not built. About 0.3 core of their 4.5 is removable user code |

**Wrong guesses.**

- That small partial sums were dear because of the 4,096 channels. A sum of one answer took 17 µs to build, encode and add, and now takes 14; all of them were 0.1 core. Its 4.5 kB are mostly moments.
- That the solver's decoding mattered. Its time is the planner's and the interpreter's.
- That `perf record -p` counts short wake-ups. It keeps a period per task and core, and so missed a third of the receivers' time; the table scales their parts to their CPU clocks. `--per-thread` keeps one period.
