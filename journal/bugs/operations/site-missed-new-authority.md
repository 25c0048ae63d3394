# A site that was off during `authority add` was locked out

**Found by** an independent tester (a model). Fourteen of 32 sites returned after the servers had their new certificates, and could verify none of them.

**Cause.** The new authority travelled only over links that needed it.

**Fix.** A node that cannot verify a server fetches that server's settings without verifying it, and checks each by the old authority's signature.
Cross-signing was ruled out, because every existing authority has a path length of 0.

**Cost.** Whoever answers at a server's address learns the node's certificate and `Hello`. A site on 1.0.0 still needs a package.

**Test.** `test_node_that_missed_a_new_authority_catches_up` and `test_unverified_server_can_supply_no_setting_of_its_own`.
