# One pause demoted a healthy aggregator

**Found by** the developers (models), in a trace of 800 receivers on `field` links without a fault. One or two of the
eight aggregators were listed as slow for 25 of 30 s, and the others carried up to 29% more receivers.

**Cause.** The rule compared moving averages of the polls' delays. A pause delays every poll in flight, so one pause of
60 ms counted several times and moved the average past the limit.

**Fix.** Polls that were in flight together give one sample, and a delay counts only if 4 of the last 16 samples had it.

**Cost.** An aggregator that is suspended for 60 ms of every 100 loses its receivers after four suspensions instead of
one or two. A silent one is given up as soon as before.

**Test.** `test_isolated_pauses_demote_no_aggregator` in `tests/coordinator/test_scheduler.py`.
