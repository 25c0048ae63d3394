# A burst within two channels of a strong carrier was listed in an adjacent frame

**Found by** the developer (a model), while [removing the carriers before the cut](../../decisions/receiver/sdr-frame-boundaries.md). Most bursts of 25 to 65 dB beside a carrier of 25 to 65 dB did it.

**Cause.** There were two, and fixing either alone left about half of the listings or more.

1. The removed bins of a boundary's segment counted as the carrier, which is on in the frame. Those bins also held the burst of the adjacent frame.
2. The power of the cut segments kept the carrier's main lobe and phase noise, which the whole segments' power does not.

**Fix.** Both powers now lose the same leakage. Where a boundary's segment has 8 times the power of one within the frame, the carrier is a Wiener estimate from the frame's own samples (`sdr/carrier_fit.py`).
Such a fit also explains most of a short burst just within the frame. So a coarse fit comes first, and the close one follows only if that leaves under 1% of the burst.

The table has three rasters, and tones and modulated carriers of 1 and 8 channels. The missed bursts last 1.5 / (a channel's width), at a frame's end, and 1 or 2 channels from the carrier.

| Option | False listings, of 576 | Missed of 216, at 15, 6 and 3 dB over the threshold's excess |
|---|---|---|
| Before | 363 | 6, 20, 31 |
| The same leakage removed from both powers | 306 | 8, 22, 54 |
| Only the close fit, down to −50 dB of the carrier | 209 | 6, 21, 39 |
| Both | 13 | 23, 75, 115 |
| Both, with a fit down to −30 dB | 34 | 9, 28, 74 |
| **Both, and the coarse fit first** | 4 | 10, 27, 62 |

**Wrong guess.** I set the coarse fit's error to a tenth of the burst, to protect bursts within the frame. A carrier that faded in the reference segment then stayed unexplained: 30 of 1,440 listings, against 0 at a thousandth.

**Cost.** The misses above. At 2.4 MS/s with 20 carriers a frame takes 3.6 ms instead of 3.4, and 7.9 ms if a burst ends beside each of them (three alternating runs).

**Still open.** Beside a modulated carrier of 8 channels, 10 of 1,440 bursts are listed in an adjacent frame. The fit's variances come from one segment, in which the carrier's edge can be in a fade.
Widening them by a bin doubled the listings in the table's sweep.

**Test.** `test_burst_adjacent_to_a_strong_carrier_stays_in_its_frame` and `test_bursts_of_adjacent_frames_add_no_channel_beside_a_carrier` in `tests/sdr/test_ground_truth.py`.
`test_bursts_of_adjacent_frames_add_no_channel_beside_wide_carriers` is expected to fail.
