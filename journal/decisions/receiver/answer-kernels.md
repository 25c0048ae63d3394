# The answer kernels: explicit vectors, no allocation

**Problem.** A receiver's arithmetic was the largest single cost at 800 receivers. A `mixed` frame on distant links has two
queries: 15 channels fitted and a scan with local steps; then 22 candidates in 7 states, and a scan.

**Method.** Recorded queries are replayed through `LocalPursuit`. *Warm* answers all frames with one receiver. *Cold* takes 500
receivers in turn (1 GB), each answering one frame's two queries, as in a wake-up. Figures are µs of CPU per frame on a shared
Zen 5, whose speed varied by half between runs, so old and new ran at the same time. Removing reports from the queries gave the parts.

**Wrong guesses.**

- The scans were expected to dominate. The fits took as much: 14 of 31 µs under load. Auto-vectorised loops over 16 or 32
  values spend their time in alias checks and remainders, and a query allocated and zeroed about 70 kB.
- The first replay had 120 receivers. Their 4-bit copies stayed in the L3 cache, so it was not cold.
- More local steps were expected to save third iterations. Six gave 27 in 1,800 frames, and three gave 19.

## Changes

| Change | Measured by itself |
|---|---|
| Explicit vectors (`simd.py`); a fit that solves only the states that it reports; scratch space in the matrix's huge page; prefetched candidates; one pass per scan. Not timed apart | Warm 24.7 → 18.7, with 3 of Python in each |
| 8-bit multipliers and `vpdpbusd`, instead of 16-bit multiplications | One scan 2.36 → 1.33 |
| Proposals in three passes (list, vectorised codes, append), instead of two | 370 proposals 2.0 → 1.0 |
| No unrolling or vectorising of short loops (`keep_loops_compact`) | Both fits 9.2 → 7.4 under load, in consecutive runs; 17,500 → 11,900 lines of assembly |
| An aggregator decodes up to five proposals per load, and lists contributors in the kernel | Per receiver, in sums of 50: 5.1 → 3.0. In sums of 10: 6.4 → 5.2 |

The first three together, without Python's 4.8: warm 25.3 → 14.1, and cold 33.7 → 18.8. `benchmarks.fusion`, where each query is cold and
comes through Python, went from 72 to 42 on `mixed` at 800 receivers (one run each, under load). Compiled for AVX2, which has no
such byte instruction, a warm frame went only from 44 to 41.

The residual is scaled by its peak before it is rounded to 8 bits. A fixed scale would put the correlations of ±1 matrices on one
lattice at every receiver, which could bias idle votes by up to 0.5σ at 800 (calculated).

## Roofline

At about 3.3 GHz, with two 512-bit multiply-adds per cycle:

| Part of a frame | Limit | Floor | Measured |
|---|---|---|---|
| Reading the 4-bit copy once, 147 kB | About 30 GB/s for one core, inferred from this figure | | 4.7 |
| About three scans from L2 | 64 B per cycle, or 4,096 multiply-adds | 2.1 | 4.0 |
| Two fits: 400 inner products, about 65 pivots | Each pivot waits for a chain of multiply-adds, a square root and a division: about 100 cycles | 2.5 | 5.5 |
| 740 proposals | About 3 cycles each | 0.7 | 2.0 |

So a cold frame is within a factor of two of this design's floor, about 10 µs.

## Not built

- **One pass over the matrix for all frames of a request.** The copy stays in L2 between consecutive queries, and a scan from L2 is
  limited as much by its multiplications as by its loads. The gain is under 0.5 µs per scan.
- **Keeping a fit between iterations or frames.** It would save under 1 µs, and the kept 10 kB would be cold when they are needed.
- **Three bits per entry.** It saves 1.2 µs of reading, but triples the scan's noise variance, which wider scans would pay for.
- **Omitting the second scan.** An unfitted channel can mask another completely, so the verifier needs a scan at a superset of the result.

## The start

Loading a stored 64 × 4,096 matrix took 45 to 53 ms in a forked process, mostly for the sketches and the fingerprint. With those in the
file `analysis` (33 kB) it takes 10 to 11. The rest is normalising, packing and hashing, whose results would be larger than the matrix.
A killed receiver of a 32-receiver cluster used 50 to 54 ms of CPU in its first second, and 10 to 14 in its next. Version 0.6.0 used 88 to 106, and 14 to 19 (five restarts each).
The file's hash covers the source of the analysis, so nobody has to remember a version number. It is a file of its own, so the matrix's format
is unchanged, and a failure to write it cannot stop acknowledgements.
