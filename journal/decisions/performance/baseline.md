# Baseline

Commit `dbac305` (tag `baseline`) is the first that does the main job from start to finish.
One run of `bench --duration 15 --sample 200`, 800 receivers, `mixed`, on a shared 32-core virtual
machine: p50 632 ms, p99 1,005 ms, max 1,103 ms; 200 of 200 maps equal to the reference; 87.4% of
maps with every receiver; 16.0 cores in receivers and 3.5 in aggregators. It misses 200 ms.

## The first release against it

Alternating 60 s runs of `bench --sample 192` on an otherwise idle 32-core machine, fresh seeds,
`mixed`. Every sampled map of both versions equalled the reference.

| Version | p50 ms | p99 ms | Max ms | Maps with every receiver | Node cores |
|---|---|---|---|---|---|
| `dbac305` | 790, 668, 582 | 1,961, 1,309, 1,049 | 2,238, 1,472, 1,235 | 87%, 82%, 76% | 18.1, 20.3, 20.8 |
| `ce9bfd3` | 39, 33, 36 | 53, 40, 50 | 66, 77, 63 | 100% | 15.1, 14.6, 15.1 |

The CPU time fell by only a quarter. The baseline was just past the machine's capacity, where a late
tick makes further work; `receiver-wake-up.md`, `tree.md` and `scheduling.md` have the steps.

With two iterations per frame (`stopping-rule.md`, 46393d6), three runs on the same kind of machine
gave a p99 of 36, 36 and 35 ms. They did not alternate with the baseline.

At 40e3ed9, alternating again: p99 44, 36 and 35 ms with every map complete, against 2,610, 1,080 and
1,211 ms with 80 to 87%. The first pair ran with 0.2 and 1.0 cores of steal.
