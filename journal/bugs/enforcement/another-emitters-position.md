# An emission got another emitter's position

**Found by.** An independent tester (a model).

**Symptom.** Of two stations that took turns three frames apart, 10 of 17 positions were 60 km off.

**Cause.** The coordinator measured all listings with gaps of up to four frames as one transmission, once
every 5 s.

**Fix.** Only slots of up to 30 ms are joined across an idle frame. Each longer emission has its own segments.

**Cost.** A weak carrier that drops out has more segments with fewer samples, and its shortest emissions may
get none. Levels that are already saved do not change.

**Test.** `test_each_turn_is_a_segment_and_slots_share_one` in `tests/location/test_levels.py`.

**Still open.** Two simultaneous emitters 30 km apart get one position in 28% of cases
(`test_two_close_emitters_have_no_position_or_a_right_one`, an expected failure).

**Failed attempts on close emitters.** Each was tried with `benchmarks/locator.py` on 300 or 400 single emitters
and as many pairs. The table gives the share of pairs that get a position.

| Test | About 99.5% of single emitters keep theirs | About 98% | About 80% |
|---|---|---|---|
| The present one, at other thresholds | 23% | 16% | 6% |
| The likelihood integrated over 512 pairs | 20% | 13% | 2% |
| A likelihood ratio that is told the exponent, shadowing and separation | 20% | 7% | 2% |

The last rejected every pair only when 68% of single emitters lost their position, and so their area alerts.
Sixteen levels under 8 dB of shadowing do not separate the two cases, so the locator is unchanged.

More levels do not help either. With 16, 32 and 64 per report (`listed_count`), 24, 21 and 23% of 150 pairs got a position:
the further receivers are too far away to resolve the pair.

Since 0.7.0 a position [says that it assumes one emitter](../../decisions/fusion/single-receiver-mark.md), and a test of that replaces the expected failure.
