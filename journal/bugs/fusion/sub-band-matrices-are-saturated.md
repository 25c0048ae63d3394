# With sub-band matrices, an empty band was `saturated`

**Found by** an independent tester (a model). With eight common sub-bands, 100 of 100 maps were `saturated`, with noise
alone and with 20 channels. With two non-zero entries per column, a crowded band was `ok`.

**Cause.** The crowding test assumed that idle scores are uncorrelated, with one mean and a known variance. A sub-band's
channels share its rows' part of the residual, so they rise and fall together, and a fit lowers them together. For sparse
matrices the variance was bounded rather than known, and the bound hid emitters.

**Fix.** Each answer says whether its matrix has dependent terms. If so, the variance is measured: aggregators also sum
the squared weights. A frame that still looks crowded gets an audit (`recovery/assessment.py`), with two tests that hold
for any pattern of magnitudes:

| Test | Shows |
|---|---|
| Studentized terms | Emitters within a sub-band, and a sub-band whose rows are all fitted |
| The difference from a scan of pseudo-random noise | A sub-band with more power than the fit leaves of white noise |

The first alone removed the false alarms, but left 11 of 12 frames of 150 graded channels `ok`. Requiring some dispersion
beside the unexplained share was tried too, and lost most crowded frames of sparse matrices. The test also used the wrong
scan when two had the same size, which made 2 of 400 frames of 8 channels `saturated`.

**Result.** With 48 receivers and eight sub-bands, `saturated` maps of 20:

| Empty | 8 channels | 20 | 30 | 150 equal | 150 graded | 400 adjacent |
|---|---|---|---|---|---|---|
| 0 | 0 | 0 | 4 | 15 | 20 | 20 |

These ran before the [lookahead](crowded-band-is-ok.md), so the first frames are missed. Thirty random channels often
fill a sub-band's eight rows.

**Cost.** One byte per answer and eight per scan in a sum. Nothing else changes for Gaussian matrices. With adjacent
sub-bands nearly every frame takes one more iteration, of about 2 KB per answer (calculated).

**Limits.** The reference's status still assumes independent scores. The noise test takes a receiver's noise to be
white. The audit now also [measures exact terms](idle-votes-saturated-sparse-matrices.md).

**Fixed later by [the quiet level](../../decisions/fusion/quiet-level.md).** With two entries per column and 32 receivers, 150 equal channels are often `ok`. Their dispersion is 2.0 ± 0.9
standard errors, which equals the allowance, and an empty band's is −0.5 ± 0.9. Exact terms did not help: no channel stands out.
The allowance cannot fall, since a dozen channels just under the threshold add up to 1. The test is
`test_150_equal_channels_are_saturated_with_two_entries_per_column_and_32_receivers`.

**Tests.** `tests/recovery/test_audit.py`; `test_empty_band_with_sub_band_matrices_is_not_saturated` and
`test_band_of_150_channels_is_saturated_with_two_entries_per_column` in `tests/recovery/test_coherent_matrices.py`.
