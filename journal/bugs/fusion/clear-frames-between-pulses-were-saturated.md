# Ordinary frames between a jammer's pulses were `saturated`

**Found by** an independent tester (a model), on a running cluster of 40 receivers. With a jammer in every third frame,
184 of the 200 other maps were `saturated`, although they listed every channel. Version 0.3.0 had none.

**Cause.** The [lookahead](crowded-band-is-ok.md) kept a frame undecided whenever the pooled sum was above 0, also while the
sum fell after a crowded frame. The next pulse then made all those frames `saturated`.

**Fix.** A frame is undecided only while the sum is above its minimum since the last `saturated` frame, which is the most
likely start of a change. The same cluster now has 3 of 200. A sum above 6 is still undecided, because a crowded band dips that far.
`saturated` frames offline, for the same evidence:

| Rule | `mixed` between pulses, 32 receivers (160) | The same with 100 (30) | `crowded`, 48 receivers (300) |
|---|---|---|---|
| Undecided above 0 | 77 | 28 | 300 |
| Above the minimum | 7 | 0 | 297 |
| Also decided by a fall of 3 | 7 | 0 | 292 |
| **Above the minimum, or above 6 (kept)** | 8 | 0 | 300 |

**Cost.** None. Fewer maps wait.

**Test.** `test_clear_frames_between_pulses_are_ok` in `tests/coordinator/test_status_decider.py`.
