# Hints

This entry, and the experiments that it names, are of 0.1.0. `path-rule.md` has the later rule.

**Problem.** Most channels persist from frame to frame. Fitting them in iteration 1 might save an
iteration, but a wrong hint must cost only time.

The hint is the intersection of the last two solved maps, which excludes per-frame hoppers. It is
empty after a `saturated` map. Hinted channels pass the same leave-one-out test as any other.

Seed 1, hints three frames old (`experiments/fusion_variants.py`); the match rate did not change:

| Band | Without: mean iterations, p99, bytes | With |
|---|---|---|
| `mixed` | 3.00, 3, 215 | 3.00, 3, 224 |
| `limit-20` (all hopping) | 3.50, 5, 240 | 3.50, 5, 240 |
| 20 steady carriers (a quarter of the frames had no history yet) | 3.02, 4, 227 | 2.21, 3, 166 |

Hints were expected to help `mixed`. They do not: one strong new channel already forces a second
scan, and the first votes find all 20 channels anyway. They are kept because a band that does not
change within 30 ms saves a scan and a tick, for 9 B on one that does.

Since frames end in two iterations (`stopping-rule.md`), a hint's use is different: it lets the first
scan be narrow, which saves 40 B, and it uncovers weak channels an iteration sooner.
