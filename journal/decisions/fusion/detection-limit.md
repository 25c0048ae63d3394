# Each map states its detection limit

**Problem.** `activity` answered IDLE for a steady carrier 20 dB over its channel's noise, which stronger traffic masked. A tester (a model) found it.
Scores are relative to the residual, so an `ok` map said nothing about the power that it could have missed. With 32 receivers the limit is 7.5 dB in an
empty band, 26 dB in `crowded`, and 45 dB beside 40 channels of 40 dB, which SOMP cannot separate.

**Choice.** Compute the limit from the law of one term (`recovery/sensitivity.py`), with each contributor's own residual level. It has no fitted constant.
Injection agreed within −1.4 to +0.9 dB in all 45 cells of the table in `docs/algorithm.md`. The −1.4 is an emitter that does not fade, at 32 receivers:
the model assumes fading, which is the safe side.

| Option for the receivers' levels | Result |
|---|---|
| The mean in dB, which maps already had | Not built. Weak terms add in power, so a spread of σ dB makes it pessimistic by 0.115 σ² dB: 4 dB at σ = 6 |
| The mean and the variance | Not built. One radio in 100 with a gain error of 100 dB, as in `faulty`, gives σ = 10 dB, and a limit that is far too optimistic |
| A histogram in each sum | Not built. It needs a range of 2,000 dB, and the quiet level needs the receivers' ids anyway |
| Aggregators forward each receiver's 16-bit levels (chosen) | A sum of 100 receivers grew from 5,301 to 5,909 B. 16 quantiles then stand for the fleet, which drops the lowest 3% |

The levels must be referred to the input, by the calibration and the matrix's scale. In the health report that would cost nothing per frame, but a
recovered frame can have an earlier matrix, and a solver would need the fleet's state. So each answer has it, in 2 B: 424 to 428 B per frame of `mixed`.
Decoding and the limit take 8 to 13 µs of the coordinator at 800 receivers, and the quiet level 13 to 22 µs, beside about 1,300 µs. The change in an
aggregator's time was within the noise of a busy machine (88 and 90 µs per sum before; 87 and 115 µs after).

**Special cases.** After an exact fit a term is 0 or M − k, and the level is only the floor, so the level's lowest bit marks it. In a full map the emitter
must displace the weakest listed channel. If columns differ in scale, the weakest sub-band sets the limit, so that it holds for every channel; the weakest
single column would make Gaussian matrices about 3 dB pessimistic.

**Wrong guesses.** The first run had −4.1 dB for `faulty`. The benchmark was wrong: it injected the emitter into an all-zero radio, which made that a noiseless receiver.
The matrix's hash first used its entries' signs, which broke the test that a rotated matrix gives the same answers. It now uses sketches, which answers carry anyway.

**The worst limit of an interval** is one element of the index's count vector that is merged by maximum. "Unknown" is the largest code, so it spreads by itself.

**Later changes.** [Deaf radios](../../bugs/fusion/deaf-radios-lowered-the-limit.md) and [structured matrices](../../bugs/fusion/coherent-matrices-understated-the-limit.md) made this limit far too low, and are now allowed for.

**Not done.** A map does not say whether all contributors were calibrated. In a partly calibrated fleet the limit mixes units.
