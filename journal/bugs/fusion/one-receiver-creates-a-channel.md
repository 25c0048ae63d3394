# One radio's spur can create a channel in a small roster (a limit)

**Found by** an independent tester (a model): 16 of 2,500 maps with 20 of 32 receivers, and 41 of 600 with all 56 at M = 96.

**Cause.** The minimum roster compared one term of M plus the others' *mean* with the threshold. Their variance
takes the score over it. The reference lists the same channel.

**Partly fixed.** `init` now refuses a roster in which that happens in over 5% of the frames at 60% participation.
Above M = 64 it had been up to half. Existing clusters keep the old minimum. A limit of 1e-6 would need 257 receivers
at 64 × 4,096, and rosters of 32 must keep working.

**Failed attempt.** Removing channels that rest on one receiver also removes emitters next to one. Even with every
receiver's term known, that made up to 4.7% of fault-free maps differ from SOMP
(`experiments/single_receiver_filter.py`), against the promised 1%.

**No rule for one frame helps.** Excluding the receiver, or withholding the map, was considered next. Any rule sees the same frame
from a spur as from an emitter next to that receiver which the others hear weakly. Whatever it does instead of listing
the channel differs from SOMP over the healthy roster. By the Neyman-Pearson lemma, the best rule lists the channel if
the other terms' sum exceeds a limit. `experiments/single_receiver_bound.py` gives the spur's least rate for a required
match with every such emitter:

| Contributors | 100% match | 99% | 95% |
|---|---|---|---|
| 20 | 6.6e-3 | 6.1e-3 | 4.2e-3 |
| 32 | 9.8e-4 | 8.8e-4 | 5.6e-4 |
| 64 | 4.9e-5 | 4.3e-5 | 2.6e-5 |

So the promised 95% leaves over half of the false channels. A lasting spur can be told from an emitter over many
frames, and `status` names it for quarantine. Excluding it automatically with 20 of 32 contributors would turn every map
into `insufficient`, to avoid 0.7% with a false channel.

**Failed attempt: rules over many frames.** `experiments/diagnosed_spur_filter.py` runs the product's fusion and its spur diagnosis, and withholds a channel that
`status` names as a spur. Three narrower rules withhold it only if it has at most two supporters, only if SOMP listed it in under 9 of the last 1,000 frames,
or in at most 9 of any 1,000 maps. Each tone is strong at one receiver; an emitter also reaches the others, at the given amplitude over the noise.
A cell holds the maps of 5,000 that list a channel, and the match with SOMP, which is 100% without a rule.

| Contributors, channels | Tones | No rule | Diagnosed | Few supporters | Rarely listed | Rate limit |
|---|---|---|---|---|---|---|
| 20, 4,096 | One spur | 47 | 3, 99.1% | 3, 99.1% | 35, 99.8% | 21, 99.5% |
| 20, 256 | One spur | 201 | 14, **96.3%** | 14, **96.3%** | 201, 100% | 156, 99.1% |
| 32, 4,096 | One spur | 3 | 0, 99.9% | 0, 99.9% | 0, 99.9% | 0, 99.9% |
| 20, 4,096 | One emitter, 0.3 | 68 | 5, **98.7%** | 5, **98.7%** | 60, 99.8% | 30, 99.2% |
| 32, 4,096 | Three emitters, 0.5 | 245 | 36, **95.8%** | 52, **96.1%** | 208, 99.3% | 200, 99.1% |
| 32, 4,096 | One emitter, 1 | 2,282 | 172, **57.8%** | 1,094, **76.2%** | 2,282, 100% | 2,237, 99.1% |

The first two rules remove 93% of the false channels; the rest come in the 7.6 s before the diagnosis. But they hide real emitters in a healthy fleet, and break
the promised match of 99%. The last two keep that match. With 20 contributors they leave 45% or more of one spur's false channels, and still hide real emitters.
None was kept. Where SOMP lists the spur in over 1% of the frames, as at 256 channels, no rule can both remove it and match SOMP.

**Tests.** `test_one_receiver_rarely_passes_the_threshold_of_a_new_roster` in `tests/recovery/test_statistics.py`.
Since 0.7.0 such a channel is [marked](../../decisions/fusion/single-receiver-mark.md).
