# A gateway in a minority partition answered from its old log

Found by an independent tester (a model). Cut off with one holder, a gateway stayed ready, and `export --to
now` succeeded with 78 of 859 maps.

**Cause.** Any holder that was not recovering counted as proof of the log's end.

**Fix.** The gateway asks the holders for the end, and needs a recent answer from a majority or from a holder
with a leader. The answer echoes the query's time, because a gateway that resumes from a pause first reads old
messages. Clients prefer the status of a serving gateway.

**Cost.** While a majority of the holders is down, queries up to the present get 503: a gateway cannot tell
that from a partition.

**Tests.** `test_gateway_in_a_minority_serves_only_saved_history`,
`test_log_is_current_only_by_a_recent_report_of_a_leader_or_majority`.

A second tester (a model) found that a past interval still lacked the maps which the majority had recovered. An
interval after a frame that awaits recovery now needs a current log (`test_gateway_in_a_minority_omits_no_recovered_map`).
