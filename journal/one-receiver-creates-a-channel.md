# One radio's spur can create a channel in a small roster (open)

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

**A rule over many frames was not built.** The same experiment bounds one that withholds a channel whose tone has lasted, at
20 contributors and a 99% match:

| Earlier frames | 0 | 1 | 10 | 100 |
|---|---|---|---|---|
| 64 × 4,096 | 6.1e-3 | 4.0e-3 | 9.0e-4 | 1.9e-5 |
| 64 × 256 | 4.1e-2 without a rule | 3.3e-2 | 3.1e-2 | 3.1e-2 |

So it could work at 4,096 channels. But every withheld channel is a map that differs from SOMP, and one weak emitter beside a
receiver then uses the whole 1%. Two break the promised match in a healthy fleet. Where SOMP lists the spur in over 1% of the frames, as at
256 channels, no history is enough.

**Tests.** `test_one_receiver_rarely_passes_the_threshold_of_a_new_roster` in `tests/recovery/test_statistics.py`; the
expected failure `test_one_spur_creates_no_channel_among_20_contributors` in `tests/recovery/test_fusion.py`.
