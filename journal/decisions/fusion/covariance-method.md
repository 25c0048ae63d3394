# The covariance method

**Problem.** SOMP stops at 48 channels, and a real band has hundreds. Over-full frames also ended early with other channels than SOMP's.

## The statistic

The starting point normalised each term by `aᵀC⁻¹a`, which costs a receiver N M² operations per fit, and has the null law only if the model is right.
SOMP's own term on the residual `C⁻¹y` needs no such table, reuses the 4-bit scan, the codes and the sums, and has the exact null law for any `C` that
is independent of the channel's column.

## How the powers are fitted

The first build used sparse Bayesian learning: damped coordinate steps of the likelihood. It listed 99.5% of `dense`, and **146 false channels in 300 maps** of
`dense-faulty`. With slow fading the training frames resemble the tested one, and the other powers adapt to an idle channel's column. Leaving it out does not undo that.
Capon's estimate depends only on the channel's own column. I expected it to cost sensitivity. With path loss it gains some, and it needs no iteration.

`python -m experiments.covariance_variants dense --correlation C`, 200 receivers scaled to 800. Share listed, and the mean score of idle profile channels in σ:

| Powers | Independent fading | Correlation 0.9 | Constant amplitudes |
|---|---|---|---|
| None | 28%, 0.0 | 26%, −0.1 | 31%, −0.2 |
| True | 99.6%, +0.1 | 99.5%, −0.2 | 99.8%, +0.2 |
| Joint fit | 99.4%, +0.6 | 99.2%, **+4.8** | 100%, **+30** |
| Capon, margin 0.2 | 99.7%, 0.0 | 99.8%, −0.1 | 48%, +0.1 |

Without path loss it loses: 69% of `over-full` against the joint fit's 73% and the true powers' 77%. Margins of 0.2 to 0.5 were equal; 0.3 was chosen.

## Handing over

A cold model listed 12 to 16 of 27 channels where SOMP lists 24 (M = 32). Local steps from a term of 3, only for channels that passed the threshold in the same
frame, list all 27. From 6 they list 18 to 23; from 0 or 1, about four fewer of 40 equal channels. The early ending was deleted.

Starting with a covariance query after any `saturated` result was wrong: in a small `co-sited` band, 98 of 398 frames paid for it. Four consecutive results leave 9.
Excluding all dependent matrices was wrong too: demodulator matrices then cost 270 ms a frame in SOMP, although their idle scores have mean 0.09 and deviation 1.01.
Count-sketch matrices gave idle scores of 31σ, and stay excluded.

A jammer gave maps with no channel that called the band idle down to 35 dB. Those are now `covariance_unresolved`.

## Blocks: the goal of 70% is missed

On `dense-blocks`, seeds 3 to 6, even the true powers list 13, 57, 47 and 17%. A weak block's excess lies in few receivers, and the sum over 800 buries it.
A second sum, over the receivers whose Capon ratios of the six neighbouring channels average over 2.5, lists **52, 90, 85 and 43%** (same experiment, `--receiver-count 800`).
The selection does not use the channel's own column, so the null law should hold; that was not measured. It was built [later](block-sums.md). It needs a flag per term and a
threshold per channel. Selecting by the channel's own power would break the null law under slow fading.

## What many frames reveal

`python -m experiments.term_privacy` correlates one receiver's answers over time, and compares that with its columns' inner products.

| Answers | 1,000 frames | 10,000 | 100,000 |
|---|---|---|---|
| Covariance terms, against the squared products | 0.42 | 0.68 | 0.73 |
| SOMP's proposals in an empty band | 0.36 | 0.77 | 0.95 |

The correlation with the signed products is within 0.03 of 0. So an aggregator that records a receiver for minutes can estimate the magnitudes of its columns' correlations,
and could before this method. Whether the matrix can be rebuilt from those, up to a rotation and signs, was not tried.
