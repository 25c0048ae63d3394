# Every sample has the same weight

**Problem.** Segments within the frame gave its first and last 2 ms almost no weight, so [a burst there was idle](../../bugs/receiver/burst-at-a-frame-boundary.md).
Within one frame, equal weights mean a rectangular window, whose leakage made 60% of the maps `saturated` beside strong carriers ([measured before](sdr-projection.md)).

Only the last option was built. The others were rejected by calculation.

| Option | Result |
|---|---|
| A rectangular window, less the leakage that the tapered spectrum predicts | A 45 dB carrier masks bursts within about 25 channels |
| Segments that overlap by half, across the boundaries | The squared Kaiser windows vary by 12 dB. At two thirds they vary by 3 dB, and at three quarters by 0.7 dB |
| Three quarters, each segment in one frame | A burst at a boundary loses 3 dB, and a strong one is listed in an adjacent frame in which it is off |
| **Three quarters, the boundary's segment in both frames, and the minimum with the same segments cut at the frame's ends** | Neither leakage. Nine transforms instead of one where a segment fills the frame |

**Wrong guess.** I took the minimum for sufficient. A second tester (a model) put a burst 27 channels from a continuous carrier. The carrier's leakage spoiled the cut segments and the burst
the whole ones, so 80 of 80 adjacent frames listed it. Now the bins that are strong in a segment within the frame are removed before the cut, which takes four more transforms. None does.
`test_burst_beside_a_strong_carrier_stays_in_its_frame` covers it.

`python -m benchmarks.sdr sensitivity --seed 11`, in dB, for a tone and as the map states it. The old figures are those of the manual of 1.0.0.

| | Before | After |
|---|---|---|
| 2.4 MS/s, 32 receivers | 8.2; 10.3 | 4.8; 6.9 |
| 2.4 MS/s, 800 | 5.6; 7.2 | 2.2; 3.9 |
| 20 MS/s, 32 | −0.1; 2.4 | −1.2; 1.8 |
| 2.4 MS/s, one input for 32 | 15.3; 17.4 | 11.2; 12.8 |

I expected to lose sensitivity. The single window had wasted three quarters of the samples.

`python -m benchmarks.sdr throughput`, in cores, two alternating runs each at a load of about 30 on the machine. It includes the search for clipping and the sliding median.

| MS/s | Before | After |
|---|---|---|
| 2.4 | 0.10; 0.07 | 0.33; 0.30 |
| 20 | 0.62; 0.52 | 0.93; 0.97 |
| 200 | 3.5; 4.0 | 4.9; 5.3 |
| 2,000 | 24; 32 | 46; 51 |

With the carriers' removal, at a load of 80: 0.36 and 0.39, 1.5 and 1.6, 5.3 and 5.6, 46 and 50. Release 1.0.0 then took 0.08, 0.54, 3.8 and 28.

**Other costs.** A stream's frame waits for half a segment, at most half a frame. A recording's first and last frame are not sent: without the adjacent samples,
they would be blind or leak. A `--duty-cycle` below 1 keeps the old segments. The `iq` scenario's radios pay the same cost.

With 77 to 307 channels of 6.25 to 200 kHz and 32 to 800 receivers, a passband with 8 dB of tilt gave no false channel in 134 frames. Fading carriers 1 dB over the stated limit were listed in at least 98%.
