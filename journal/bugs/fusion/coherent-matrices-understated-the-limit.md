# With sub-band or filtered matrices, emitters 10 dB above the limit were idle

**Found by** an independent tester (a model): 1 of 146 such emitters was listed in a sub-band with 12 carriers, and 0 of 200 beside a carrier behind overlapping filters.

**Cause.** The limit assumed that every column keeps the share `(M − k) / M` outside the fit. Beside a carrier, the idle channel beyond the emitter could also win in its place.

**Fix.** A structured receiver reports its worst channel's loss and largest term in 2 bytes, and the limit uses those. A limit that no power reaches is null, and so is that of a
fleet whose shared correlations nobody reports. Such a map is `saturated`, which every analysis, also that of an older gateway, already reads as unknown.
`init` refuses a roster that could never pass the threshold, such as 4 receivers at M = 8.

**Cost.** The tester's sub-band world now states 20 dB instead of 7.4. In such a fleet the limit counts on no receiver of 1.0.0, so maps with channels stay `saturated` until enough are upgraded.

**Tests.** `test_emitter_above_the_limit_is_listed` and `test_limit_is_unknown_if_coherent_receivers_do_not_report_their_worst_channel` in `tests/recovery/test_ground_truth.py`.
