# A cut-off aggregator kept its receivers while their links queued

**Found by** an independent tester (a model), who reviewed [an earlier fix](overload-deposes-leaders.md). The links of 36 receivers
queued for 50 ms most of the time. When one of two aggregators lost its path to them, 69 to 86 frames of 20 ms were `insufficient`,
although the other one reached every receiver.

**Cause.** Queueing answers count as an overload, and that fix suspended the rule for
[cut-off aggregators](aggregator-cut-off-from-receivers.md) in any overload. But one aggregator's receivers stall together by chance
only if the aggregators lack CPU.

**Fix.** The rule also applies in an overload. The number of polls that it needs then grows with the aggregators' own CPU contention.
The same three cuts now cause no `insufficient` frame.

**Cost.** Where the aggregators lack CPU, a real cut can still take a link timeout.

**Test.** `test_cut_off_aggregator_with_spare_cpu_is_demoted_although_all_answers_queue` in `tests/coordinator/test_lasting_defects.py`.
`test_overload_that_stalls_the_receivers_of_one_aggregator_demotes_none` had the same script as a real cut. It now also gives the
aggregators the contention that was measured in the overload.
