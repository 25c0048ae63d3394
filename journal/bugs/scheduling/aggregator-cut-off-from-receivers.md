# An aggregator that was cut off from its receivers kept them

**Found by** an independent tester (a model). One of two aggregators lost its path to the receivers, but still answered
the coordinator. For the 2 s of a link timeout every frame was `insufficient`, although each receiver had a working link
to the other aggregator. The frames were recovered later.

**Cause.** The coordinator judged an aggregator by its polls and by its receivers' measured round trips. Neither changes
when no answer arrives at all.

**Fix.** An aggregator with over 40% of its receivers stalled, while its peers have at most 10%, is demoted after four
independent polls. The frames in flight stop waiting for its answers and ask again.

**Cost.** If most of one aggregator's receivers pause by themselves, it is listed as slow for 5 s.

**Test.** `test_aggregator_that_is_cut_off_from_its_receivers_loses_them_within_the_timeout` in
`tests/coordinator/test_lasting_defects.py`.
