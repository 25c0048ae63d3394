# Receivers correct their terms for the structure of their matrices

**Problem.** The threshold assumes that an idle term has mean 1 and a known variance. A tester (a model) showed that [sub-bands](../../bugs/fusion/sub-bands-listed-idle-channels.md) and
[orthogonal rows](../../bugs/fusion/orthogonal-rows-listed-idle-channels.md) break that. The reference shared the mistake, so every comparison with it had passed. `benchmarks/ground_truth.py` now judges maps against the emitters.

**Choice.** Each receiver analyses its own matrix and corrects its terms. The solver confirms the selected channels in the last state. Two report flags carry that, which older nodes ignore, so no message changed.

| Option | Result |
|---|---|
| Refuse such matrices | Not built. Running fleets would lose their maps at an upgrade |
| Studentized terms everywhere | Not built. A column with one entry would always have a term of 1, and a scan would cost a second product |
| Search with the plain terms, and only confirm | Not built. The noisy frame takes 38 iterations with plain terms against 6, and its idle channels use up the sub-band's rows |
| Equalize, with the usual threshold | No idle channel, but 4 carriers in a sub-band of 8 rows masked one another: 48 receivers listed 8 or 9 of 12, against 12 before |
| **Equalize, select at 1e-3, confirm at 1e-9** | 11 or 12 of 12, in 4.6 iterations against 6.1 before |
| Confirm by the equalized term | It cannot exceed the free dimensions, so 13 channels in 16 rows had no limit. **A likelihood ratio** gives 20 dB |
| Confirming terms in place of the leave-one-out terms | They misled the planner: 8.7 iterations for a steady band behind filters. **A repeated state** keeps it under 3 |
| Confirm with the column outside its partners, without refitting | 3 idle listings in 30 worlds. **Fitting the partners** gave none |
| Fit only a member's own partners | A second tester (a model) got idle edge channels of a 20-channel carrier in 13 of 30 maps. **The whole chain's partners** are now fitted |
| Equalize each row of leaking sub-bands | The same tester lost 4 of 20 carriers at a 20 dB stop band, and every limit at 3 dB. **Rows are now clustered** |
| Find uneven rows by the largest eigenvalue | It missed 8 sub-bands at 32 × 128: 35 idle listings. **The correlations' variance** finds them |

**Wrong guesses.** Leaving a member out seemed to free its row, but with one entry per column a later member can share it: 8 idle listings, at up to 29σ. Whitening seemed harmless with
partners, but at 32 × 64 it amplified the noise in just the directions that tell two partners apart. Five filtered receivers of 48 first made every limit unknown, although they had reported theirs.

**Cost.** `benchmarks.fusion` with 400 receivers, seeds 71 and 72, both versions at once on a busy machine:

| Scenario | Iterations and bytes | Receiver µs, before and after | Solver ms, before and after |
|---|---|---|---|
| `mixed` | Equal: 2.01, 1,102 and 2.02, 1,024 | 59, 55 and 56, 69 | 2.0, 1.8 and 1.8, 2.2 |
| `co-sited` | Equal: 2.81, 3,762 and 3.57, 7,022 | 101, 171 and 119, 183 | 10.2, 18.7 and 10.6, 18.7 |

- `structured` and `demodulator` answers are 7 to 12% larger, since dependent terms get the repeated states.
- Behind filters that correlate by 0.67, a frame takes about 1.5 ms of a receiver instead of 0.1, and 6 of 20 carriers at 10 to 30 dB fall under the limit. At M = 256 with 150 channels, a repeated state took up to 15 ms.
- An independent review (a model) measured the loss of sensitivity. Behind filters, 141 of 200 emitters are listed instead of all, and the limit is 16 dB instead of 5. With sub-bands it is 13 dB instead of 4.6.
  `test_iteration_count_fits_a_frame_period` now passes partly because it lists 35 of 160 channels instead of 107. The old limits were false, but those listings were right.
  `test_isolated_carriers_behind_filters_are_listed_as_with_uncorrected_terms` is expected to fail. A wide carrier behind filters costs a receiver up to 40 times the CPU time.
- The receiver's kernel compiles in 16 s instead of 9, and a restart prepares its matrix in 15 ms instead of 4.

**Result.** 2,160 worlds, run before the changes for chains and clustered rows. Most sub-band worlds have a noisy sub-band, which makes a map `saturated`. "Carriers listed" includes those under the limit.

| Matrices | Worlds | Resolved maps | Carriers listed | Idle listings | Emitters missed | Mean iterations |
|---|---|---|---|---|---|---|
| shuffled-sub-band | 120 | 70% | 43% | 0 | 0 of 222 | 6.6 |
| filtered | 120 | 75% | 54% | 0 | 1 of 451 | 6.9 |
| mirrored | 120 | 75% | 43% | 0 | 1 of 466 | 6.4 |
| overlapping-sub-band | 120 | 10% | 22% | 0 | 0 of 40 | 5.3 |
| leaking-sub-band | 120 | 27% | 29% | 0 | 0 of 121 | 6.3 |
| rotated-sub-band | 120 | 34% | 22% | 0 | 0 of 81 | 5.1 |
| binary | 120 | 81% | 46% | 0 | 0 of 495 | 2.6 |
| hadamard | 120 | 76% | 46% | 0 | 0 of 469 | 2.6 |
| gaussian | 120 | 85% | 58% | 0 | 0 of 516 | 2.5 |
| bernoulli | 120 | 75% | 44% | 0 | 0 of 475 | 2.6 |
| circulant | 120 | 82% | 59% | 0 | 1 of 491 | 2.6 |
| cosine | 120 | 74% | 49% | 0 | 1 of 438 | 2.6 |
| demodulator | 120 | 69% | 37% | 0 | 2 of 418 | 2.6 |
| count-sketch | 120 | 60% | 38% | 0 | 3 of 317 | 12.5 |
| sparse | 120 | 72% | 53% | 0 | 1 of 433 | 5.2 |
| heavy-tailed | 120 | 81% | 51% | 0 | 0 of 454 | 3.0 |
| correlated-rows | 120 | 79% | 32% | 0 | 2 of 455 | 2.5 |
| sub-band | 120 | 20% | 29% | 0 | 0 of 71 | 5.1 |
