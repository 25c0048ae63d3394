# An archive's `cluster.toml` lacked the added receivers

**Found by** an independent tester (a model), as a lead. On real processes, receiver 36 was added as the guide said, and a server without
a gateway made a backup. With that server's `cluster.toml`, the archive refused `/v1/receivers/36`, and `/v1/fleet` omitted it. Its maps,
alerts, incidents and exports were unchanged.

**Cause.** The guide copied the new file only to the gateways' machines, and kept each backup with any `cluster.toml`.

**Fix.** The file goes to every server, and a backup is kept with the administrator's. For servers that followed the earlier guide, `backup`
and `restore` name the missing receivers. They do not refuse, since the log is whole and a holder needs no receiver's entry. A receiver that was
added and has been retired since is not named.

**Test.** `test_receivers_that_the_configuration_lacks_are_named`.
