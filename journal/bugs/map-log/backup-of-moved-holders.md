# `backup` trusted the stale databases of moved holders

**Found** by an independent tester (a model), by reading the code. A test then showed an incomplete
backup succeeding.

**Cause.** Any three local databases counted as a majority, and no gateway was asked. A first fix counted
only holders with one configured host, which missed a majority that had moved to one other machine.
Logs were also compared only by length, so a longer superseded or edited one was copied.

**Fix.** `backup` always asks a gateway, which adds 2 s on a stopped cluster. Without an answer, a database
counts only if this machine has the holder's address, and no process listens there without locking that
directory. A log whose hashes differ from the gateway's or from a local majority's is skipped.

That still trusted a machine whose `cluster.toml` lists the holders there, while nothing answers at any address in it,
which is exactly a stopped cluster. [`--offline`](../../decisions/operations/offline-backup.md) replaced these checks of addresses and locks.

**Tests**, in `tests/holder/test_backup.py`: `test_databases_of_moved_holders_are_no_majority`,
`test_majority_that_moved_to_one_other_machine_is_not_trusted`,
`test_majority_that_moved_is_not_trusted_with_the_previous_configuration`, `test_longer_log_on_another_chain_is_not_copied`.
