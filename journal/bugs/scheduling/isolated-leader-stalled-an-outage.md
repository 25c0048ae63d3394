# An isolated leader stopped the log during an outage

**Found by** an independent tester (a model). With 20 of 48 radios silent, the leader lost both aggregators but kept its holders. No record was saved for 24 s,
and the retirement that would have ended the outage got status 503.

**Cause.** A leader without aggregators closes no frame. It yielded, but only a standby with a quorum of radios could take over, and none had one.

**Fix.** Any standby that reaches an aggregator replaces a leader that reaches none.

**Cost.** One more field in two messages. When all aggregators return, a standby that reconnects 3T before the leader causes an election.

**Tests.** `test_isolated_leader_yields_to_a_standby_with_an_aggregator_during_an_outage` in `tests/replication/test_proposer.py`, and
`test_leader_is_isolated_only_without_any_aggregator` in `tests/coordinator/test_lasting_defects.py`.
