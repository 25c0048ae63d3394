# Receiver step

**Problem.** About three queries per tick, on a core shared by 25 processes. The float32 matrix is
1 MiB, so 800 of them stream from memory on every scan.

Times are microseconds per query in a warm loop on Zen 5, on a machine that others were using. They
show proportions; a running cluster is colder.

## Choices

- **A 4-bit scan.** 128 KiB per receiver. Four rows share an int16 word, and the masks fold into the
  multipliers, so LLVM emits 8 `vpmullw` and 6 shifts per two words on 512-bit registers. The scan
  takes 2.5; two multiplies per cycle would allow about 1.5. Selecting and encoding take 1.8.
- **The sweep operator** on one Gram matrix gives the coefficients, the inverse diagonal for
  leave-one-out terms, and the draft's Schur complement. Tree states then cost O(depth × draft size)
  and never touch a column. Gram-Schmidt was not built.
- **No state between iterations.** Reusing the factorisation would save under 4 per query.

| Query | First version | Padded rows, 2 × 2 Gram blocks, one square root per state |
|---|---|---|
| Scan only | 6.6 | 5.7 |
| Scan with 3 local steps | 11.6 | 11.0 |
| 20 fitted, 20 shortlisted | 4.5 | 3.8 |
| 20 fitted and a scan | 13.4 | 11.0 |
| 45 fitted, 15 shortlisted | 23.6 | 20.3 |
| Stepwise: draft of 48, 1,600 terms | 26.0 | 20.1 |

A call costs 1.2 more. The three changes were timed only together. The sweep dominates large fits:
it was a rank-1 update per pivot (see the last section).

## Aggregator

Adding 50 answers with 76 proposals each took 70. Numba counted a reference, atomically, for each
call of the bit reader. Inlining it without reference counting gave 22.

## Reference

NumPy on 12 threads took 133 ms per 800-receiver frame and was slower than on 4 threads. With the
inner loops compiled to run without the GIL, and OpenBLAS's AVX-512 kernel selected, it takes about
16 ms. The compiled loops alone scale from 4.1 s on 1 thread to 0.47 s on 12 (192 receivers, 96 frames).

## Fitting 45 channels

In a surge the fit, not the scan, dominates. Warm, on one core, per query without proposals:

| Option | 20 channels | 45 channels |
|---|---|---|
| Sweep operator, one pivot at a time | 2.9 µs | 16.1 µs |
| Four pivots at a time, read from the same array | 4.7 µs | 33.8 µs |
| The same from a copy of the pivot rows | 3.5 µs | 12.9 µs |
| The same with rows aligned to 64 bytes (kept) | 2.8 µs | 10.6 µs |

Wider first proposals (1/8 of the channels instead of 1/64) would end 18 of 30 surge frames in three
iterations instead of 2 of 30, for 680 B instead of 385 B. That leaves p99 at four, so it was not kept;
wider second proposals were the answer (`stopping-rule.md`).
Raising the gain at which old votes are discarded (1.35 to 2.5) changed no frame.
