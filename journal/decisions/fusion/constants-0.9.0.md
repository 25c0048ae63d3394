# The constants of fusion in 0.9.0

The manual listed these until 0.9.0. The code has the current values, and the other files of this directory have the reasons.

## Pooling and audits

Under about 100 receivers one frame is not enough, so the coordinator also pools frames
(`crowding.py`). It keeps a running sum, limited to 0..11, of how far any statistic exceeds an
allowance, and a frame is `saturated` while the sum is 8 or more. In standard errors at 64 × 4,096,
the allowances are `max(2, L/16)` for the variance and `max(5.5, √L)` for the window; the power's
is 36%. A frame with more than `3M/4` channels that stand out fills the sum. So does a failover
after a `saturated` map. Pooling never changes a map's channels.

While the sum is under 8 but above its minimum since the last `saturated` frame, or above 6, a map waits for up to 12
following frames (`lookahead.py`). It is `saturated` if one of them is before the sum falls back. A live map waits at most 0.5 s.
A rise of 3 dB in the residual level lifts the sum to 3. With 32 receivers about 8% of `mixed` maps wait; with 64 or more, none did.

Frames are pooled in frame order, also in a backlog and in recovery (`coordinator/status_decider.py`). After a gap of over
12 frames the sum starts at 8 or less, so only new evidence makes a frame `saturated`.

These tests need independent idle scores. Each answer says whether its matrix has **dependent terms**, as sparse, filtered
and sub-band matrices do, and those with a strong low-rank part (`dependence.py`). The fleet then measures the votes' variance from the receivers' own squared
weights. If the frame still looks crowded, one more iteration, the **audit**, decides (`assessment.py`):

| Measurement | Shows |
|---|---|
| Studentized terms, `⟨a, r⟩² / Σ (aᵢ rᵢ)²` | Emitters within a sub-band, and a sub-band whose rows are all fitted. A dispersion that the terms of noise share is subtracted |
| Ordinary terms, less those of pseudo-random noise | A sub-band with more power than white noise would give it |
| Exact terms of the `2M` best-voted unlisted channels | Their share of the residual power |

With adjacent sub-bands, nearly every frame needs an audit. The reference's status has neither the lookahead, the audit nor the quiet level.

## Sketches

A column's sketch is the sum of its squared correlations with all other columns, each with a pseudo-random sign
that the fleet shares (`coherence.py`). A frame's matrices count as **coherent** if its candidates' sketches have
a significant common part (a mean square over 0.025, or 0.15 for one candidate), or 2.5 times a Gaussian matrix's
variance. There are no skips then, and each state needs its own scan, without local steps. In a steady band the first query also measures each prefix of the recent channels, so that the second can scan SOMP's path. The scans of the path may be narrow. The crowding test needs
a wide one at the last state, and audits a frame that lacks it.

Channels with equal amplitudes add in phase, so weaker correlations matter if the receivers share their sign. A column's
sketch therefore also holds its signed correlations with the three columns on each side, and at up to two other distances
where the whole matrix leaks. Half of the sketches are **candidate sketches** instead: signed sums of its correlations with the
query's other candidates, whatever their distance. With 48 contributors at 64 × 4,096, a shared correlation is detected from about 0.1.

## The planner

It predicts each channel's term at any state, and that prediction's deviation, by a regression on the measured states (`kernels/model.py`).
It orders the candidates by a lower bound on their terms, lists the likely sets of occupied channels, and runs SOMP on each with up to 256
samples of noise (`kernels/forecast.py`). It requests a state if its probability times the price of an iteration exceeds its bytes, and chooses the
scans in the same way (`kernels/queries.py`).

| Round trips and fleet | Price | First scan |
|---|---|---|
| Cheap: short links and backlogs | 1,000 B, and three times more for each later iteration | N/45 |
| Costly | Four times that; in the second query, 0.25 of it for states and five times for scans | N/11 |
| Costly, 500 receivers or more | In the second query, 0.15 of it for states and 15 times for scans | N/16 |
| Costly, 128 or fewer | 10 to 50% of it, since wide scans would fill the uplinks | N/11 |

The nearest frames supply the first fit, the noise level, and each channel's prior odds and power (`hints.py`); a frame that is still being solved
supplies its prediction. Hints that are a second old cost `co-sited` up to one more iteration.

The threshold depends on `L`, so a plan needs that count too. It includes the receivers that are still
awaited, except, from the fifth query on, as many as missed every deadline in the later half of the frame's iterations.

## The preview

A second query usually fails because it lacks a weak new channel, which strong new ones masked in the first scan. With those fitted, it stands out at few receivers.
So on costly links the solver reads the earliest 20 to 75% of the second answers, as many as would show the weakest recent channel at 9σ (`preview.py`). If a channel
over 5.1σ is in none of the query's results, it sends the third query at once. A fleet of up to 128, a band with channels near the threshold, and coherent matrices are planned from nearly all answers.

## Local steps

A channel that is strong enough for a step keeps its weight, even if the step removes a copy of its column.
