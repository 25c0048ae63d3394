# Faulty radios were not named beside traffic, or with long frames

**Found by.** An independent tester (a model). A spur and projection offsets 20 dB over the noise
were never named beside 20 channels. With 100 ms frames a DC offset took over 40 s.

**Cause.** Only the strongest channel was tested for a tone, the mean was compared with the
traffic's variance, and samples were spaced in frames.

**Fix.** A local pursuit removes the strong channels. Each one's amplitude is tested for a tone, and
the residual for an offset. Samples are spaced in time.

**Cost.** A classification takes up to 6.6 ms of CPU instead of 2.6, every 10 s. Even at 64 frames per
sample, 3 of about 1,000 healthy samples showed a tone until the limit was lowered for small samples.
Frames over 125 ms: `long-frames-delayed-diagnoses.md`.

**Tests.** `test_fault_beside_stronger_traffic_is_named_within_25_seconds`.
