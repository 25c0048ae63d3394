# Emitters that few receivers hear

This entry, and the experiments that it names, are of 0.1.0. `path-rule.md` has the later rule.

**Problem.** The stopping rule (`stopping-rule.md`) treated receivers as interchangeable, and so did every
scenario and fault test. An emitter that only a small group hears breaks that. `ok` maps then listed
the group as contributors, and omitted channels that SOMP over those contributors finds. It came to
light while asking whether a hint could safely go on without a quarter of the fleet.

## Five causes

The first was found by reading; an independent check of its fix found most of the rest. Unless stated,
figures are offline, with 800 receivers of which 20 hear the emitters.

| Cause | Wrong maps | Fix | After |
|---|---|---|---|
| The group missed the last scan, and answered the final iteration | 31% on `mixed`, 97% on `limit-20` | Votes count only if every contributor cast them | 0 of 576 |
| The group voted, and missed the iteration that measured the channel as idle | 20 of 20 | Only a measurement by every voter clears a channel | 0 |
| A channel that was fitted during the scan has no votes, and was later dropped | 9 of 40 | It is always a candidate | 0 |
| No fault: a strong local emitter hid weaker ones from the scan | Up to 30 of 30, with 10 emitters 3.5 dB apart | Fitting a concentrated channel voids earlier votes | Up to 4 of 30 |
| The same hid them from a measurement | Those | Nothing is cleared while a concentrated channel is unfitted | 0 of 1,080 |

"Concentrated" compares `Scores.get_masking` with a share of the threshold's excess. A share of 0.5 gave that
last figure, but fresh seeds still gave 18 wrong maps of 570, some through SOMP's order. 0.15 removed the 7
that were traced to clearing, for at most 0.13 more iterations.

**Not fixed.** With 0.15, and 8 or 10 emitters 3.5 dB apart at 10 of 200 receivers, 5 and 19 of 120 maps still
differ on two seeds; 4 and 12 of them lack a channel that SOMP lists. None was cleared wrongly. Some list
emitters that pass only when fitted together, which SOMP stops short of. The omissions were not traced.

On a running cluster, 40 receivers alone heard an emitter and were paused or had late radios:

| Wrong maps of 3,000 | 7e313f0 | The first fix | 2c2ff3d |
|---|---|---|---|
| `mixed`, pauses of 10–300 ms | 81 | 0 | 0 |
| `limit-20`, almost continuous pauses of 10–120 ms | 1,402 | 73 | 2 |
| p99 in that second run's pauses, ms | 680 | 1,254 | 1,337 |

Of the last two, one omitted a channel just under the threshold that SOMP selects on its way. The other
listed one, from a stepwise base that no iteration had tested. That base is now tested, which took a
replay of the frame from 3 wrong of 53 absence patterns to 1 of 52.

## Cost

With every receiver in every iteration, the 14,880 frames of the twelve scenarios gave the same channels,
iterations and bytes before and after (2c2ff3d). With changing contributors
(`python -m experiments.changing_contributors` at v0.1.0, `limit-20`, a new 60–100% in each iteration):

| Rule | Match | Mean iterations | Bytes |
|---|---|---|---|
| Before | 99.65% | 5.68 | 406 |
| Scan again after a newcomer | 97.22%, by reaching the iteration limit | 8.67 | 1,403 |
| From then on, scan in every iteration (kept) | 99.65% | 6.22 | 914 |

A healthy fleet has no newcomers, because the last scan now waits for every receiver. Scanning again
instead of waiting (`git apply experiments/early_rescan.patch` at v0.1.0) gained nothing on `surge`: p99 89 and 82 ms
against 86 and 82 on a quiet host, and 173 and 151 against 3,313 and 126 under steal.

| p99, three alternating runs | 7e313f0 | 2c2ff3d |
|---|---|---|
| `mixed`, 30 s | 64, 36, 39 | 36, 46, 42 |
| `limit-20`, 15 s | 76, 56, 65 | 75, 70, 66 |
| `surge`, 15 s | 110, 98, 94 | 119, 121, 90 |
| TLS, 15 s | 83, 87, 88 | 80, 78, 84 |

`surge` may be slower: its median rose from 44–46 to 54–63 ms in these runs, but was 44 and 46 in the two
quiet 30 s runs above. Alternating with 4a84c75 for longer, `mixed` (60 s) gave 62, 35, 36 before and 56, 36, 35
after, and `surge` (30 s) 146, 79, 76 before and 153, 81, 86 after. So `surge` costs about 5 ms more.
