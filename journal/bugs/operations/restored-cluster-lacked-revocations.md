# A restored cluster started without its revocations

**Found by** an independent tester (a model), in two restores on new machines with old packages: a revoked file token worked until a gateway had indexed the log.

**Cause.** Only a gateway's index read settings from the log, and only each one's last version.

**Fix.** A backup has its holder's `settings.json` in an extra table, which 1.0.0 ignores, and `restore` adds it to the holder's. The gateway merges every
logged version. **Open:** the gap remains after restoring a backup of 1.0.0 with old packages, or deleting every node's file. A gateway cannot tell that from a
cluster without settings, and waiting for the index would close such a cluster for a whole rebuild, which can take hours.

**Test.** `test_restored_holder_starts_with_its_own_revocations_and_the_backups` and `test_every_logged_revocation_returns_after_all_nodes_have_lost_their_files`.
`test_logged_revocation_applies_before_the_index_is_current` is expected to fail.
