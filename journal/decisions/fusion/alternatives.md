# Alternatives to the distributed design

**Problem.** A latency means little without the best that another design can do on the same data and
the same 32 cores.

    python -m benchmarks.report centralized votes all-to-all

The latency of an alternative ends at the solved map. It has no ingest, measurement log, map log or
subscriber, and no simulated radios share its cores, so the comparison favours it. "Sustained" means
100 frames/s with p99 under 200 ms. Runs lasted 5 to 6 s on a shared virtual machine, with a fresh
seed each, so the tails are rough. Match is with the reference, on 96 maps per run.

## Centralized SOMP

`experiments/centralized.py`. Every step of SOMP scans 839 MB of matrices, which takes at least
4.3 ms, and a frame has about 19 steps. Each row adds one change (800 receivers, `mixed`, 2 s):

| Version | One frame, ms | At 100 frames/s: p50 / p99, ms | Scans per frame |
|---|---|---|---|
| The reference: receivers split over threads | 286 | not sustained: 78 frames/s in batches of 96 | about 19 |
| Channels split over threads; a frame joins the next scan | 81 | 149 / 237 | 18.5 |
| Draft among 32 candidates, then verify all steps in one scan (kept) | 12.5 | 19 / 34 | 2.11 |
| 64 candidates | 12.4 | 20 / 33 | 2.08 |
| 128 candidates | 14.4 | 24 / 46 | 2.04 |
| 256 candidates | 16.4 | 41 / 86 | 2.02 |

On `limit-20` the four widths gave p99 of 37, 304, 133 and 282 ms. Drafting changes no result: a step
is kept only if the full scan selects it. The scan runs at 1.6 to 2.2 TFLOP/s.

With all open frames in one pass, a backlog was solved at 95 and 180 frames/s in two runs. Passes of
64 states, which stay in the caches, gave 199 and 177. The final version, with 100% match in every run:

| Scenario | Receivers | One frame, ms | Frames/s from a backlog | p50 ms | p99 ms |
|---|---|---|---|---|---|
| `mixed` | 800 | 11.6 | 199 | 17 | 284 |
| `mixed` | 800, before the passes | 20.0 | 95 | 21 | 48 |
| `limit-20` | 800 | 15.4 | 177 | 18 | 31 |
| `limit-20` | 800, before the passes | 14.5 | 180 | 20 | 42 |
| `mixed` | 1,200 | 163 | 126 | 35 | 118 |
| `limit-20` | 1,200 | 18.7 | 111 | 44 | 3,155 |
| `mixed` | 1,600, before the passes | 25.6 | 105 | 178 | 336 |

It sustains 800 receivers, and 1,200 on `mixed` only. Each receiver ships its 256-byte measurement
per frame and its 1 MiB matrix once.

- **The guess that it would be slow was wrong.** The starting design quoted 300 ms per frame. Tuned,
  its median at 800 receivers is lower than the cluster's, which was 30 to 33 ms to a subscriber on the
  same day (`tree.md`). The reasons to distribute are that measurements and matrices stay on their
  receivers, and that a larger roster brings its own cores.
- **Its tail is fragile.** A frame crosses about 20 barriers of 32 spinning threads, so one thread
  that loses its core stalls all. That probably explains the 284, 163 and 3,155 ms above, though the
  host stole no time in those runs and the cause was not isolated. One early run gave 20 frames/s.
  With 64 candidates, 32, 28 and 16 threads gave p99 of 22, 32 and 75 ms in 1 s runs.
- **It needs OpenBLAS's AVX-512 kernel.** The one run with `OPENBLAS_CORETYPE=Haswell` managed 38
  frames/s and spent most of its time in the operating system. The report prints the kernel in use.
- Not tried: bfloat16 or int8 scans, which Numba and OpenBLAS's float32 interface do not offer
  directly, and the project's own fusion rule in one process, which is not exact SOMP.

## Votes-only fusion

`experiments/votes_only.py`, offline: 800 receivers and the same 192 frames for both rules.

| Rule | Scenario | Match | Mean iterations | Payload bytes per receiver and frame |
|---|---|---|---|---|
| Votes only | `mixed` | 3.6% | 16.6 | 33 |
| Votes only | `limit-20` | 0% | 14.6 | 29 |
| Propose, then verify | `mixed` | 100% | 3.0 | 227 |
| Propose, then verify | `limit-20` | 100% | 3.5 | 240 |

It sends a seventh of the bytes, takes four to five times the round trips, and gets the map wrong.
`fusion-rule.md` has the other rules that were tried.

## All-to-all exchange

`experiments/all_to_all.py`: one process per receiver, a TCP connection between every pair, and the
project's local step and fusion rule in each process. One message per peer and round carries all open
frames. Match was 100% in every run, and all receivers agreed.

| Scenario | Receivers | p50 ms | p99 ms | Messages/s | Bytes sent per receiver and frame | Cores |
|---|---|---|---|---|---|---|
| `mixed` | 96 | 62 | 99 | 709,000 | 29,400 | 24.6 |
| `mixed` | 128 | 100 | 163 | 717,000 | 28,900 | 26.1 |
| `mixed` | 160 | 178 | 370 | 633,000 | 35,900 | 26.3 |
| `limit-20` | 96 | 62 | 92 | 724,000 | 25,400 | 24.7 |
| `limit-20` | 128 | 107 | 155 | 729,000 | 31,100 | 26.4 |

It sustains 128 receivers and not 160; `limit-20` was not run at 160. The message rate stays near
700,000 a second, so a round takes time in proportion to the square of the roster. At 800 receivers a
round is 639,200 messages, or about 0.9 s; the tree needs 1,616.
