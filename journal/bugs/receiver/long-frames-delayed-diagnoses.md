# With long frames, naming a faulty radio took up to 200 frames

**Found by.** An independent tester (a model), with a DC offset and 100 ms frames. The first fix left frames over
125 ms.

**Cause.** A diagnosis needed two consecutive samples of 64 frames, however strong the fault.

**Fix.** With such frames a receiver also tests its latest 22 s, and longer windows, every 2 s. One window suffices,
because its thresholds follow from its size and a false alarm probability of e^-18: Student's law for an offset, and
a likelihood ratio instead of the kurtosis for a tone. Beside 20 channels of up to 30 dB, in 12 runs per frame
period, a 20 dB DC offset was named within 25 s with frames of up to 1 s, and projection offsets up to 500 ms (27 s
at 1 s). A spur of random phase took a median of 67 frames, and over 110 in 3 of 24 runs. `noise_only` took about 65.

The evidence fluctuates from window to window, which withdrew named spurs again, so a fault now stays for one window without
proof. Of 100 spurs, those not named after 25 s fell from 7 to 5 with 200 ms frames, and from 22 to 13 with 250 ms. Windows of
23 or 24 s changed that by at most 3, and would delay the other faults.

**Cost.** A repaired radio is named for 22 s longer. Up to seven classifications of 4.5 ms every 2 s, only with frames over 125 ms.

**No test names every spur.** A spur of random phase differs from a fading channel only in its amplitudes' law, by 0.29
nats per frame at 20 dB. By the Neyman-Pearson lemma no test beats the likelihood ratio that knows the level, the
channel and the start. In 200,000 simulated spurs, that test needs these false alarm probabilities. The counts are
false reports a day, for 800 receivers with 20 channels each and one test per 25 s.

| Frames in 25 s | To name half of the spurs | To name 90% |
|---|---|---|
| 25 (1 s frames) | 8e-5, or 4,200 | 4e-3, or 200,000 |
| 50 (500 ms) | 4e-8, or 2 | 9e-6, or 500 |
| 80 | 5e-12 | 5e-9, or 0.3 |

A receiver does not know its gain, so its best test is the most powerful scale-invariant one. Even if that is told the channel, the
start and the signal-to-noise ratio, it misses spurs at one false report a day. These are 10,000 simulated spurs per row, beside 20 fitted
channels, with the false alarm probabilities from importance sampling:

| Frames in 25 s | Missed, testing once at 25 s | Missed, testing every 2 s |
|---|---|---|
| 50 (500 ms) | 64% | 80% |
| 100 (250 ms) | 1.1% | 4% |
| 125 (200 ms) | 0.1% | 0.3% |

So the limit cannot be removed, only narrowed. The receiver's window is 22 s, to leave time for the stride and the report, and there the
same test misses 11% at 250 ms and 1.5% at 200 ms. Lowering the receiver's threshold from 18 to about 16 comes within one point of that. It was left at 18:
the lower one has about eight times the false reports, which leaves no margin for traffic that is not Gaussian, and a missed spur is only named later.

With 10 s frames, 25 s hold two measurements, which show no fault of any of these kinds.

At 24 simulated receivers, watched for 150 s, the first report came after 18 to 38 s with 200 ms frames, 18 to 36 s with 250 ms, and 20 to 84 s with 500 ms.
It later lapsed at none, eight and one of them, for up to 52 s. A first version of the test assumed that a report stays, and failed.

**Tests.** `test_fault_beside_stronger_traffic_is_named_within_25_seconds`,
`test_spur_in_long_frames_is_named_within_200_frames_and_never_as_another_fault`,
`test_most_spurs_are_named_within_125_long_frames`, and `test_few_frames_of_a_healthy_radio_prove_no_fault`.
