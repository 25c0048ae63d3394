# `replace-holder --host` could undo a concurrent `provision`

**Found** by an independent tester (a model), by reading the code.

**Cause.** It rewrote `cluster.toml` without the directory lock.

**Fix.** It reloads and writes the file under that lock.

**Test.** `test_holder_moves_only_while_the_configuration_is_locked`.
