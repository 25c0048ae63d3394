# A roster change reached another cluster

**Found by** an independent tester (a model). With `-C` of a directory that had another `cluster_id` but the same ports and a copy of the tokens,
reads were refused, but `roster quarantine` changed the running cluster.

**Cause.** Only the check of read access compared `Spectrum-Cluster-Id`, and `/v1/roster` has only the check of the admin token.

**Fix.** Both checks compare it.

**Cost.** None.

**Test.** `test_directory_of_another_cluster_on_the_same_ports_is_refused[change]`.
