# Fusion rule

This entry, and the experiments that it names, are of 0.1.0. `path-rule.md` has the later rule.

**Problem.** Reproduce centralized SOMP, which takes one global step per channel, in a few round
trips. Each iteration costs a tick, so the p99 iteration count sets the latency.

Figures: 800 receivers, 64 × 4,096, seed 1, during tuning. Custom bands named here were variations
of the shipped scenarios' `EmitterGroup`s.

## Votes only (lost)

`experiments/votes_only.py`, in the style of DJ-OMP, 96 frames per row:

| Scenario | Match | Mean iterations | Bytes |
|---|---|---|---|
| mixed | 66.67% | 17.81 | 36 |
| equal | 100.00% | 20.97 | 42 |
| hopping | 26.04% | 19.81 | 40 |
| limit-30 | 1.04% | 14.68 | 29 |
| path-loss | 100.00% | 20.97 | 42 |

It is the cheapest in bytes, but needs one iteration per channel and loses weak channels.

## Speculate, then verify (chosen)

Fit every well-voted channel at once, and verify with leave-one-out scores. Order matters only near
the threshold, where a tree of states lets the coordinator replay SOMP.

| `limit-20`, 960 frames (`experiments/fusion_variants.py`) | Match | Mean iterations | p99 | Bytes |
|---|---|---|---|---|
| With the draft, accepting a mispredicted fit from iteration 4 | 99.90% | 3.50 | 5 | 240 |
| Without the draft | 98.02% | 3.48 | 6 | 229 |
| With the draft, always refitting | 99.90% | 3.53 | 5 | 242 |

Accepting a mispredicted fit makes scores approximate and gained almost nothing, so it now starts at
iteration 6.

Wrong guesses, each found in a trace:

- **Leave-one-out scores 1σ above the threshold are safe.** Not for two weak local emitters heard by
  the same receivers: each passes once the other is fitted, and SOMP selects neither. A margin that
  grows with the terms' second moment removed the one such mismatch in 480 frames of weak emitters
  under path loss, for 378 → 641 B there and no change on `path-loss`.
- **Planning and testing can classify a channel separately.** A channel whose 8-bit score was above
  the threshold and whose 16-bit score was below it repeated one query five times.
- **Coarse scores hold at a neighbouring state.** With 41 channels fitted, an outsider at −0.11σ
  passed once a mispredicted channel left the fit. Mispredicted channels now count as contenders.
- **A replay that leaves the tree can be retried.** The retry built the same tree. It now pins the
  steps taken: the maximum on 20 channels within 4 dB of the limit fell from 10 iterations to 7.

## Crowded bands

With 150 equal channels SOMP takes about 23 steps whose order is chaotic, so they must be replayed.
96 frames per row, no iteration limit:

| Draft | Terms per query | Margin (drifts) | Match | Mean iterations | Max | KB per frame |
|---|---|---|---|---|---|---|
| 24 | 1,200 | 2.5 | 99.0% | 14.7 | 20 | 36 |
| 24 | 600 | 1.5 | 94.8% | 11.6 | 14 | 16 |
| 32 | 1,600 | 1.5 | 93.8% | 10.0 | 12 | 32 |
| 48 | 1,200 | 1.5 | 97.9% | 10.1 | 12 | 25 |
| **48** | **1,200** | **2.5** | 100% | 10.7 | 13 | 26 |
| 64 | 2,400 | 2.0 | 100% | 9.7 | 12 | 45 |

The expected limit was the tree's depth. It was the draft's width: a step is pinned only if no
channel outside the draft can have won it.

Within 14 iterations, 55 channels over 20 dB and 150 over 20 dB matched in 48 of 48 frames each.
80 equal channels matched in none: SOMP takes 48 steps there, and an iteration pins about three.
