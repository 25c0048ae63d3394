# A wrong sample rate passed, or silenced the radio for good

**Found by** an independent tester (a model). With 20 ms frames, 2.048 MS/s passed for 2 MHz and a carrier was listed 14 kHz away. With 10 ms frames, a stream that was 1.5% slow was never sent, refused or logged.

**Cause.** The rate was checked only until the first lock, which needed two windows within half a frame of one another. In between the two outcomes, an origin was set but never confirmed.

**Fix.** No sample has a time unless the regression of the windows' minimum offsets, since their last step, is within 0.1%. That holds for as long as the stream runs. Steps are losses, and are left out so that a lossy stream is not taken for a slow one.
A new stream that is wrong over three intervals of 2 s is refused. One that has worked is only omitted, since a slew of the wall clock looks the same. After 5 s without a frame the radio logs the cause every 10 s, also if no byte arrives.

**Cost.** With jitter, the first frame can come a window or two later. An error under 0.1% is an oscillator's, and needs `--error-ppm`.

**Tests.** `tests/sdr/test_stream_rate.py`, `test_named_pipe_without_a_writer_is_logged`.
