# An edited fixed key closed the log until 2084

**Found** by an independent tester (a model). One coordinator with half the `frame_period_ms` saved
57 years of `insufficient` frames. A gateway with another `start_hz` answered `idle` for a saved
carrier.

**Cause.** Only holders compared the fixed keys with anything. The handshake compared `cluster_id`
alone.

**Fix.** `Hello` carries `first_frame` and the band, and a difference closes the link with the key's
name. `status` lists such refusals.

**Test.** `test_nodes_that_disagree_on_a_fixed_key_refuse_each_other`.
