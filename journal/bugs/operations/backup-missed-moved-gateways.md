# `backup` failed on every server after the gateways had moved

**Found by** an independent tester (a model).

**Cause.** Commands read the gateways from the machine's `cluster.toml`. Only nodes applied the signed lists.

**Fix.** Commands with a directory also read the settings of the nodes that run from it.

**Test.** `test_server_finds_the_gateways_that_moved_after_it_was_packaged`.
