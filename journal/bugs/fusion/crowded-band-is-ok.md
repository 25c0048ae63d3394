# A crowded band was `ok` (fixed), and an over-full map differs from SOMP (open)

**Found by** the project's own measurements (`saturated-frames.md`).

**Fixed.** The pooled evidence restarted at each failover, so a small roster's crowded band was `ok` for several
frames. A coordinator that follows a `saturated` map now starts with a full sum
(`test_saturation_survives_a_failover_and_ends_when_the_band_clears`).

**Fixed: the first crowded frames of a small roster.** One frame does not hold the evidence, but the following ones do.
A frame whose pooled sum is above 0 now waits for them, and is `saturated` if the sum reaches its alarm before it returns
to 0 (`recovery/lookahead.py`; [later](clear-frames-between-pulses-were-saturated.md), to its last minimum). A rise of 3 dB in the residual level starts the sum at 3, so that a weak first frame
waits too. Over 25 onsets of 20 `crowded` frames, each after 30 of `mixed` (seed 1):

| Contributors | 20 | 32 | 48 | 64 | 100 |
|---|---|---|---|---|---|
| `ok` frames of 500, before | 472 | 216 | 160 | 122 | 33 |
| Now | 432 | 5 | 0 | 0 | 0 |
| `mixed` frames that wait | 28% | 7.6% | 0.5% | 0 | 0 |

The cost is that wait: usually a few frames, and at most 12 or 0.5 s. With 32 receivers, 532 instead of 377 of 750
`co-sited` frames were `saturated`; most of their channels are unlisted there. A review on other frames found 208 before and 291 now, where the
reference has 378. In the 83 that changed, the maps list 7 of 30 channels, and the others hold 52% of the residual power at the median. The tests are in
`tests/coordinator/test_status_decider.py`, and `test_crowded_band_is_saturated_from_its_first_frame`.

**Fixed by [the quiet level](../../decisions/fusion/quiet-level.md), after the attempts below: a crowded burst of a few frames, and crowding with about 20 contributors.** The measurements do not hold the
evidence. With 32 receivers the best possible test of one frame flags 38%, and with 20 it flags 1.5%
(`experiments/crowding_bound.py`). That test knows the emitters' count and powers; ours needs about four frames with 32.
Frames of 0.5 s or more do not wait. The test is
`test_three_crowded_frames_alone_are_saturated_in_a_small_roster` in `tests/recovery/test_crowding.py`.

A lower allowance for the dispersion was tried with 20 contributors, on three seeds. It also flags ordinary bands more often, so it was not kept:

| Allowance | 2 (kept) | 1.5 | 1 |
|---|---|---|---|
| `saturated` of 1,200 `crowded` frames, in bursts of 20 | 175 | 825 | 1,172 |
| Of 1,500 consecutive ones | 1,059 | 1,493 | 1,500 |
| Of 4,500 `mixed`, `limit-20` and `channel-noise` frames | 70 | 127 | 434 |

No other fix is known: the evidence of a dozen channels just under the threshold overlaps a crowded band's.

**Fixed in the same way: very many scattered channels of equal power.** Each raises its score by less as their count grows, and in the limit
they equal noise in every channel, which must be `ok`. Only the residual level shows them. A tester (a model) saw 350 of 350
`ok` maps with 200 of 32,768 channels, 32 receivers and sparse matrices. The test is
`test_600_equal_channels_are_saturated_in_a_small_roster`.

A prototype pooled each channel's scores instead: it correlated a frame's exact scores with their mean over the 16 frames before. With 32 receivers,
in standard errors:

| Noise | 300 channels | 600 | 600 that hop | 20 channels at 0 dB | Noise, and a DC offset at two radios |
|---|---|---|---|---|---|
| 0.0 | 9.0 | 5.3 | 0.0 | 7.9 | 9.9 |

Ordinary bands score higher than 600 channels, so it was not kept. Correlating two halves of the fleet removed the offsets (0.4), but not the
weak channels (6.0 against 3.8). A limit on the residual level would flag
noise in every channel of the same power too. No other statistic is left to try.

**Open: an over-full map lists other occupied channels than SOMP.** The exact search does end there, and was tried
with 800 receivers. `crowded` took 15.5 iterations, 1,400 µs per receiver and 27 ms of the coordinator per frame,
instead of 3, 104 and 2; `over-full` took 7.5, 406 and 16. Maps would fall behind without bound for as long as the band
stays full, so the early ending was kept. A second attempt tried the exact search with three planner budgets: today's, the cheap
stage in every iteration, and few samples with 6,000 B of states. All matched 24 of 24 frames, but `over-full` with 200 and 400
receivers still took 8 to 10 iterations, 17 to 23 KB and 15 to 18 ms of the coordinator, against 3, 2 KB and 3 ms.
At those costs a 10 ms period has room for the exact search in at most about half of the frames, so no planner budget is left to try. The expected failure is `test_overfull_band_equals_the_reference` in
`tests/recovery/test_fusion.py`.

The early ending of over-full frames has since been deleted: see `decisions/fusion/covariance-method.md`.
