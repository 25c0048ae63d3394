# Pipelining doubled the iterations of hard frames in a small fleet

**Found by** an independent tester (a model), before the release. With 160 receivers and `mast-surge` on distant links, 9 to 15% of the maps took ten or more iterations, against none on 1.1.0. The p99 was 1.1 to 1.3 s instead of 0.75.

**Cause.** [Pipelining](../../decisions/scheduling/pipelining.md) applied from 129 receivers, but was measured only at 800. A query from part of the answers cannot continue from the verified state, and in a small fleet it probably predicts too few contests.

**Fix.** It applies from 500 receivers. The tester's script then passed, with at most eight iterations. No size between 160 and 800 was measured.

**Test.** `test_small_fleet_plans_its_later_queries_from_all_answers` in `tests/solver/test_pipelining.py`.
