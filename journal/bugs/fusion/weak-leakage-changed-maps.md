# Weak leakage between channels changed half of the maps

**Found by** an independent tester (a model). With 48 receivers whose columns leak 0.15 into their neighbours, and four
weak carriers of five channels, 102 of 200 maps matched SOMP. All were `ok`.

**Cause.** The sketches held only squared correlations, which show from about 0.35. Channels with equal amplitudes add
in phase, so the effect on a term is linear in the correlation. Fitting a neighbour then lowers a share, and skips and
floors assume that it cannot.

**Fix.** Each sketch code also holds the column's signed correlations with the three columns on each side. That left 4 of
20 maps matching at distance 8, and each added distance adds noise to every sketch. So two tests were added:

- A receiver finds the distances at which its whole matrix leaks, by an autocorrelation, and adds only those. This covers a
  weak channel that wins a step by its neighbours' leakage and is never a candidate.
- Candidate sketches sum signed correlations over a query's candidates alone, about 1% of the columns. This covers any
  pairing. A first version had only the ordered candidates, and missed 1 of 60 frames, in which SOMP's alternative was every
  other channel of each carrier.

With 100 receivers, maps had changed from a leakage between 0.06 and 0.1. Candidate sketches detect about 0.04.

**Cost.** 1 to 8 B per ordered candidate and iteration: 10 to 18% more bytes on `co-sited` with 48 or 100 receivers, and about 30 B per iteration with 800.
5 ms when a matrix is loaded. Matrices with leakage from about 0.04 count as coherent: 5.6 iterations and 5 ms of the coordinator
instead of 2.8 and 2 ms, with 300 receivers and leakage 0.15. Circulant matrices raise a false alarm, which only costs
iterations, in up to a fifth of the queries whose 40 candidates are all adjacent.

**Not covered.** Weak leakage at no common distance into a channel that is a candidate in no iteration. No case is known.

**Tests.** In `tests/recovery/test_coherent_matrices.py`: `test_weak_leakage_matches_the_reference` and
`test_weak_channel_that_wins_by_leakage_matches_the_reference`.
