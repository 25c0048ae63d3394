# An isolated gateway raised and suppressed alerts about the cluster

**Found by** an independent tester (a model), with a real Prometheus. `AggregatorDown` fired falsely, and `QuorumMarginLow` did not fire.

**Cause.** The gateway kept exporting its last record's values and server lists, which the rules took for the best report.

**Fix.** It omits those gauges while it is not serving. Filtering in the rules would have left Grafana and users' own rules wrong.

**Test.** `test_isolated_gateway_exports_no_outdated_state_of_the_cluster`.
