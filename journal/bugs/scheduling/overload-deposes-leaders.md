# General overload deposed leaders and demoted aggregators

**Found by** the `overload` schedule of `chaos`, in [3 of 5 runs](../../decisions/scheduling/slow-leader.md#general-overload) with 100 receivers.

**Cause.** The lease followed timer lateness. An idle standby is hardly late on an overloaded host, and the leader
reports a long step only after it. In a trace with 48 receivers on one core, the leader's peak lateness was 30 to
45 ms and the standbys' 7 to 11 ms. The margins between aggregators did not depend on the load at all.

**Fix.** Timeouts follow the slowdown: runnable time per unit of CPU time. It hardly depends on the amount of work:
under one overload it was 3.6 for the leader and 4.2 to 5.6 for the standbys. Above a slowdown of 2, the lease
grows in proportion, and the margins for slow and silent aggregators grow by the same time. A long wait for the CPU
also lengthens the lease now; over 0.9 s it had been discarded as a failure.

**What failed.** The standby's runnable fraction of the time is too weak a signal: 0.14 to 0.28 under overload,
and up to 0.14 without.

**Evidence.** With all nodes of a small cluster and 12 to 24 busy loops on one core, 1 of 3 overloads caused an election
before, and 0 of 3 afterwards. That is too few to prove much. The runs with 100 receivers were not repeated.

**Demotions.** A [single pause](pause-demotes-aggregator.md) demotes no aggregator now, and uneven polls demote none while
answers queue at all of them. With 32 receivers and two aggregators, six `overload` runs had no election and no
`insufficient` frame.

Two of those six still bypassed an aggregator, as did one run at 800 receivers. There were two causes:

- The margin followed the coordinator's slowdown. With its higher priority that was about 4, while the aggregators' was 16 to 22.
  Now each aggregator reports its own, and the median multiplies the limit. So a slow aggregator is still demoted if
  its peers have spare CPU.
- The rule for [cut-off aggregators](aggregator-cut-off-from-receivers.md) ignored the overload, in which one aggregator's receivers can
  stall before the others'. During an overload it now needs [more polls](cut-off-aggregator-with-queueing-links.md), by the same factor.

Afterwards, six overloads of 48 receivers, two of 300 and two of 800 demoted none. Those at 800 had a faster host than the failed run.
The `overload` schedule remains the check at full size.

**Cost.** On a host with a slowdown of S > 2, a frozen leader or aggregator is given up 75 ms × (S − 2) later, at
most 2.25 s. A closed connection is still noticed at once.

**Tests.** `tests/replication/test_slow_leader.py`: `test_election_timeout_grows_with_general_overload` and
`test_uneven_delays_demote_no_aggregator_under_general_overload`. `tests/coordinator/test_lasting_defects.py`:
`test_uneven_polls_demote_no_aggregator_while_all_answers_queue`,
`test_uneven_polls_demote_an_aggregator_only_if_its_peer_has_spare_cpu` and
`test_overload_that_stalls_the_receivers_of_one_aggregator_demotes_none`.
