# Local pursuit steps

**Problem.** A strong emitter masks weak ones until it is fitted, which costs an iteration per 20 dB
or so. A receiver can remove its strongest channels by itself, at one more scan (about 2.7 µs) each.

A receiver steps again only while its best term is beyond what about 1% of idle scans reach, so the
steps cost nothing in an idle residual. Mean and p99 iterations, seed 1; every cell matched 100%:

| Band | Frames | 1 step | Up to 3 (chosen) |
|---|---|---|---|
| `mixed` | 480 | 3.01, 4 | 3.00, 3 |
| `hopping` | 480 | 3.45, 4 | 3.04, 4 |
| `surge` | 240 | 3.41, 4 | 3.40, 4 |
| 20 hopping channels over 60 dB | 192 | 4.56, 6 | 4.15, 5 |
| Path loss, emitters over 60 dB | 384 | 3.91, 5 | 3.65, 4 |
| Path loss, weak emitters only | 240 | 3.94, 5 | 3.97, 5 |

They were expected to pay only under path loss. They pay wherever a few new channels hold most of a
residual, and fading makes that common at a 20 dB spread. With 45 channels no single one stands out,
so they do nothing. `experiments/fusion_variants.py` runs the single step.
