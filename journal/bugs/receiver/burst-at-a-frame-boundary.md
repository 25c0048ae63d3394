# A burst on a frame's boundary was idle

**Found by** an independent tester (a model). Of 40 bursts of 3 ms centred on boundaries, 11 dB over the stated limit, none was listed. In mid-frame all were.

**Cause.** One Kaiser window spanned the frame, and was 20 dB down 2 ms from each end. All radios share the boundaries.

**Fix and cost.** The segments overlap by three quarters and reach into the adjacent frames: see [the decision](../../decisions/receiver/sdr-frame-boundaries.md). All 40 are listed.

**Test.** `test_burst_has_its_power_at_every_phase_and_only_in_its_frame`.
