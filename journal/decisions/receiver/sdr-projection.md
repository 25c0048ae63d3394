# What an SDR projects

## Problem

An SDR has every channel's power, and the receiver takes `y = A x + noise`. The radio may choose `x`. Projecting all N noisy
channels folds their noise into M values (18 dB at 64 × 4,096), and any shape of the noise that the radios share looks like a signal.

## Options

`python -m experiments.sdr_projections`, 2.4 MS/s, 4,096 channels, 10 ms. The SNR is that for 90% recall of a centred tone.
"Strong" is eight 45 dB carriers between channels, with images at −35 dB. "Passband" has 8 dB of tilt, ripple and steep edges.
Each case has 10 frames at 32 receivers and 3 at 800. These runs used random signs and no main-lobe rule; see below.

| What is projected | 32: SNR, dB | 32: faults | 800: SNR, dB | 800: faults |
|---|---|---|---|---|
| Real part of one FFT | 25.4 | Misses tones between bins | | |
| Powers less their median | 11.2 | None | 5.6 | Passband: all `saturated`. Strong: 23 false |
| Powers over the local floor | 10.8 | Strong: 2 false | 5.6 | Strong: 28 false |
| Threshold over one median, dither | 7.8 | None | 5.2 | Passband: all `saturated` |
| Threshold over the local floor, no dither | 5.2 | Passband: 1 false, 20% `saturated` | 1.4 | Passband: all `saturated` |
| The same with dither, no image guard | 8.2 | Strong: 8 false | | |
| **The same with the guard** | 8.2 | None | 5.6 | None |

The dither costs 3 to 4 dB. Without it a few exceedances are the whole measurement, and the terms have heavy tails. It also sets the residual, and so the
stated detection limit, which is why it follows the roster's size. The linear variants' false channels are probably images, which a guard could also remove;
they lose 3 dB with 32 receivers, and their `x²` is no power, so levels would be wrong.

| Window, 32 receivers | Centred; between channels, dB | Strong |
|---|---|---|
| Rectangular | 4.8; 7.1 | 2 false, 60% `saturated` |
| Hann, Kaiser 6 | 7.1; 9.7 | None |
| Kaiser 9 | 7.4; 10.8 | None |
| **Kaiser 12** | 8.2; 10.8 | None |
| Polyphase, critically sampled | 8.9; 14.6 | None |

Kaiser 12 costs 1 dB where a frame has one segment, and nothing at 20 MS/s (Hann −0.4; 3.7, Kaiser −0.4; 3.3, polyphase −0.8; 5.9). It was chosen for sidelobes
at −90 dB, since 12-bit radios have carriers far above the 45 dB that were tried. The polyphase bank needs half the FFTs, but also a rate that is a multiple of the channel width.

The segments' positions and the floor's blocks have changed since these runs: see [frame boundaries](sdr-frame-boundaries.md).

The floor is estimated across frequency in each frame. An average over time would absorb steady carriers and need a reset at each gain change. It was not built.

## Wrong guesses

- Random signs seemed enough. A Rayleigh magnitude with a sign has kurtosis 2, and one of 16 healthy receivers was diagnosed with a spur. A random phase gives 3.
- A 30 dB guard seemed to cover adjacent channels. With six bins per channel, a 30 dB carrier a quarter of a channel off centre listed its neighbour in 9 of 1,600 maps
  of `iq`. Limiting a half channel beside a much stronger one to its other half left none, at the same sensitivity.
- The stated limit was meant to be exact. It is 1.1 dB too low for one faded tone at 4,096 channels, 1.7 dB at 1,024, and 2.3 dB if that carrier is also modulated.
- The stream's clock gave buffered samples a new origin before a read had confirmed it. A test whose samples hold their own time found that.

## A true detection limit

A map's limit assumes that a fading emitter's whole power is projected. The threshold removes its weak frames, and the limit was only 1.5 times the threshold's excess `T`.
The noise's cross term and the window lose a little more. Stated; measured with a faded tone; measured with a faded, modulated carrier, in dB (terms simulated from the real channelizer's output):

| Dither | Projected power of an excess `e` | 32 receivers, 4,096 channels | 800 | 32, 1,024 channels at 5 MS/s |
|---|---|---|---|---|
| × 1 (before) | `e` | 7.3; 8.6; 9.1 | 3.9; 5.0; 5.0 | −1.9; −0.1; 0.0 |
| × 3 | `e` | 11.2; 11.8; 12.5 | 7.9; 8.7; 8.6 | 2.5; 3.3; 3.2 |
| × 3 | `max(e, 3.5 T)` | 12.0; 11.7; 12.4 | 8.6; 8.4; 8.5 | 2.9; 2.8; 2.7 |
| × 2 | `e + 1.5 T` | 10.3; 9.5; 10.2 | 7.0; 6.1; 6.4 | 1.4; 0.7; 0.7 |
| **× 2** | **`e + 2 T`** | 10.5; 9.2; 9.9 | 7.2; 5.7; 6.0 | 1.5; 0.5; 0.4 |

I expected more dither alone to close the gap. It costs 3 dB and leaves 0.6 to 1.3. The chosen row costs 0.4 to 1 dB of sensitivity, and overstates the level of a carrier near the threshold.
Idle channels that pass also gain: by convolving the terms' law, a false channel's probability per frame goes from 2e-9 to 6e-9 at 4,096 channels, and from 3e-8 to 1.2e-7 at 1,024.
A radio that declared its loss to the receiver would cost nothing, but the ingest protocol has no such field.

## Throughput

SciPy transforms a sample in 3.6 to 4.5 ns if it gets four segments at once, and in 10 to 13 ns singly. With 50% overlap that is 8 of the 11 ns per sample.
2 GS/s on four cores allows 2 ns, about the arithmetic peak, so no other library would do it. `--duty-cycle 0.1` does: 100 of 100 frames from a file, against 18 without it.

## On a real cluster

32 `radio` processes and their cluster shared four cores, at 640 kS/s, 1,024 channels and 20 ms. One receiver was killed in each run.

| Input | Maps | False; missed | Latency p50; p99, ms |
|---|---|---|---|
| SigMF recordings, 8 channels | 1,090 | 0; 0 | 29; 96 |
| Pipes with 26 ms blocks, four of which lost 77 ms | 1,090 | 0; 0 | 126; 189 |
| Recordings, 151 carriers at 8 to 28 dB, covariance method | 690 | 0; 89% | 18; 93 |

The pipes' latency was not explained; their writer shared the cores. The dense maps listed 16.6 channels. Plain Gaussian measurements of the same carriers gave 15.2,
so the samples' path is not what limits them.
