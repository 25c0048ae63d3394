# `chaos` failed healthy clusters

**Found by** an independent tester (a model). After an earlier `roster retire`, every map broke the partition check.
The scenario `faulty` never counted as healthy either.

**Cause.** The checker took `cluster.toml` for the roster. The recovery check took every line of `status` for a fault of
the cluster, including those that the workload causes.

**Fix.** The roster and its quarantines come from the cluster's current record, before the radios start. The recovery
check accepts a certificate's future expiry, saturation that the ground truth confirms, and each fault that `faulty`
injects, at that receiver only. A first version accepted more: see [the verdicts](../../decisions/testing/changed-checks.md).

**Cost.** A run on an external cluster starts only once it saves records.

**Tests.** In `tests/chaos/`: `test_maps_are_judged_by_the_changed_roster`,
`test_radio_fault_is_expected_only_if_the_scenario_has_it` and
`test_earlier_roster_changes_and_the_scenarios_radio_faults_are_no_violation`.
