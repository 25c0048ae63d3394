# `publish` dropped a token's revocation

**Found by** an independent tester (a model). `token revoke` failed after signing, another operator created a token, and `publish` printed "In force" while the token kept working.

**Cause.** The directory adopted an equal or higher version, and merged only keys' revocations. `token list` and a repeated `token revoke` also read the
directory's table, and so took the token for revoked.

**Fix.** The directory merges tokens as nodes do. It discards only a conflicting change of servers or authorities, names it, takes it out of
`cluster.toml`, and fails. Both token commands read the table in force.

**Test.** In `tests/cli/test_revocation_properties.py`: `test_publish_keeps_a_revocation_that_another_change_has_overtaken`, `test_failed_revocation_can_be_repeated`
and `test_conflicting_server_change_is_named_and_reverted`.
