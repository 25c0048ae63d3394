# A restored directory undid a key's revocation

**Found by** an independent tester (a model), through a cut-off gateway and through two offline changes. Two more ways were found while fixing it: a renewal in such a
directory certified the revoked key again, and a revoked token in a gateway's file worked again once its entry had expired.

**Cause.** A higher version replaced the whole document. A renewal kept the key and got a later start, which the revocation did not cover.

**Fix.** Nodes keep every version that has a revocation which the highest lacks ([the decision](../../decisions/operations/accumulating-revocations.md)). A cut-off gateway no longer reports
settings. `certify` fetches them first, and makes a new key if it cannot. Revoked entries never expire.

**Cost.** `certify` takes 3.5 s instead of 0.6 s while no gateway runs.

**Test.** `test_no_confirmed_revocation_or_token_is_lost`, `test_nodes_merge_the_revocations_of_two_directories`,
`test_renewal_in_a_restored_directory_certifies_no_revoked_key` and `test_revoked_token_in_a_gateways_file_outlasts_its_expiry`.
