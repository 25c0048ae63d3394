# A frame with a lost USB block was sent

**Found by** an independent tester (a model). Each loss of 3.4 ms gave one map with up to 15 idle channels around a carrier, and no log line.

**Cause.** A step of the arrival offset under half a frame counted as jitter, so the frame with the phase jump was sent.

**Fix.** An SDR loses whole blocks, so the tolerance is now half of the gap between two blocks, and at least 0.5 ms and the scatter of the windows' minima.
The first version took the mean time between reads, and never rose again. A second tester (a model) showed that a lossless stream in 4 KiB reads over a network then lost a quarter of its frames.

**No fix exists for smaller losses.** A carrier that loses a few samples has the same samples as one that changes its phase, whose sidebands are real. Only the arrival time differs, by less than its jitter.

**Cost.** Each loss omits about 0.6 s: with one a second, 737 of 2,000 frames had maps. A frame waits for a read within the smaller tolerance.

**Tests.** `test_no_frame_spans_a_lost_block`, `test_blocks_in_many_reads_with_jitter_are_not_taken_for_losses`.
