# Judging covariance maps

**Problem.** `chaos` required 90% of the channels at twice the threshold, and checked no score. Calibrating a stricter limit showed a worse gap: the reference's profile had only the channels
that the judged maps listed. With 40 receivers it was then 5 to 11 dB less sensitive than the fleet, so it required almost nothing, and gave a truly occupied channel −0.6σ, which fails without ground truth.

The reference now chooses its profile from its own Capon powers. 630 maps of `dense-faulty`, `dense-surge`, `dense-pirate`, `crowded`, `jammed` and `mast-surge`, with 40 to 300 receivers, then had:

| | Observed | Limit |
|---|---|---|
| The strongest unlisted channel, in thresholds, allowing for the stated level | 1.36 | 1.5 |
| The map's level less the reference's | −2.6 to +14 dB, and 20 in a first frame | ±40 dB |
| The ratio of the summed scores, where the levels agree within 1 dB (about 85% of the maps) | 0.85 to 1.16 | 1.3 either way |
| The weakest listed channel's reference score | 4.0σ | 2.5σ |

An exact check would need each receiver's learning history, which depends on the order of its tasks and on its restarts, and which no client sees. The simulator has it.
