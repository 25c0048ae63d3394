# Failed commands left files behind

**Found** by an independent tester (a model). A refused `replace-holder --host` left an invalid
`cluster.toml`, and a killed `restore` a hidden copy of the log.

**Cause.** The first wrote before it validated. Nothing deleted the second's temporary directory.

**Fix.** The host is validated first, and the next `restore` deletes the copy.

**Test.** `test_refused_host_leaves_the_configuration_unchanged`,
`test_restore_deletes_the_copy_of_a_killed_one`.
