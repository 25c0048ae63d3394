# Receivers stayed with revoked aggregators

**Found by** an independent tester (a model). After one `revoke` of three of four aggregators, half of the receivers stayed offline, and maps stopped.

**Cause.** Servers closed their links to the revoked aggregators before forwarding the setting, and a receiver with two open links asked nobody else.

**Fix.** Aggregators get a setting before it takes effect, which also serves receivers of 1.0.0. Since a revoked one may be cut off, a receiver without
requests for 5 s also fetches the settings from other aggregators, and so does every receiver each 5 minutes, since requests can be forged. It dials a substitute at once after a refusal. In the same case no frame was
`insufficient`. A receiver's missing link to a revoked aggregator no longer makes the next `revoke` refuse.

**Cost.** While the cluster has no leader, each receiver makes one TLS connection per 5 s. Otherwise 800 receivers make three per second in all; the effect on their p99 was not measured.

**Test.** `test_revoked_aggregator_passes_its_revocation_on` and `test_receiver_leaves_revoked_aggregators_that_tell_it_nothing`.
