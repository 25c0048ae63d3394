# `backup` needs a gateway, or `--offline`

**Problem.** A machine whose holders have moved away has the same files, ports and locks as a stopped cluster. `backup` reported its
stale log as complete. [Two earlier fixes](../../bugs/map-log/backup-of-moved-holders.md) guessed from addresses, locks and the wall clock.

| Option | Result |
|---|---|
| More evidence from the machine | The two cases are identical there |
| Refuse every stopped cluster, except with `--allow-incomplete` | The procedure after a disaster would lose the checks for a majority and for diverged logs |
| The operator states `--offline` (kept) | Keeps those checks, and deletes the port probe, the lock probe and the use of the wall clock |

A gateway that answers still counts with `--offline`. Every gateway is asked in turn, since the first may be cut off, and the
error lists each one's reason. A gateway without an active coordinator confirms nothing: the commit indexes lag without a leader.

**Cost.** A server without a gateway has no token. It used to wait until its log reached the wall clock, and now needs `--token`.
Packaging a token for every holder's machine was rejected, since it would spread a secret that few operators need there.

A gateway's log counts as current while a query of the last second has an answer. A server that was just cut off would so confirm its own
holder's stale log. The command therefore waits that second before it asks: the gateway's query is then later than the command's start.

**Test.** `test_backup_without_offline_has_every_saved_map`.
