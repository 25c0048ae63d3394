# Reply encoding

**Problem.** A raw measurement is 256 B. The answers for a frame should be smaller, and must add as
integers.

## Proposals

Sizes for 4,096 channels. The first two columns are calculated; those encodings were not built.

| Proposals | 2 B each | 1 B each (gap × 3 + weight, with skip bytes) | Rice gap, unary weight (chosen) |
|---|---|---|---|
| 64 | 128 B | 87 B | 75 B |
| 16 | 32 B | 57 B | about 26 B |

Unary weights also reach 24 at no cost to the common ones. A channel that only ten receivers hear
needs that range to stand out.

The width of the first iteration (seed 1):

| First proposals | `mixed`: bytes | `mixed`: p99 iterations | Unchanged band: mean iterations | Bytes |
|---|---|---|---|---|
| **64** | 224 | 3 | 2.21 | 166 |
| 51 | 212 | 3 | 3.00 | 220 |
| 16 | 176 | 3 | 3.09 | 193 |

Narrow proposals are cheaper when channels change in every frame. At 64, the first votes suffice to
end an unchanged frame, which saves a scan and a tick, and `mixed` still fits the budget. If uplink
bytes matter more, lower `_FIRST_SHARE` in `votes.py`.

## Terms

A code is `sqrt(term / M)` scaled to 8 or 16 bits, so every code is in range and the aggregator needs
no range check. Eight bits add about 0.015σ to a score (calculated). That would flip about 1% of the
maps that have channels at the limit, so a channel within 4.5 such errors of the threshold is
measured again with 16 bits. The aggregator also sums fourth powers of the codes, which gives the
supporter counts without any uplink byte.
