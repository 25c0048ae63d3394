# An archive that was lost after the order did not stop the cut

**Found by** reading the code. The simulator reproduces it without the second verification: the maps are in neither place.

**Cause.** The archive was verified before the order, and the cut followed the snapshot, up to 16 hours later or after any outage.

**Fix.** A gateway saves the snapshot, and keeps the cut in memory. Only a repeated order, which follows a new verification, saves it.
A verification also fails if a file changed after it was read. From the saved cut on, the archive is the only copy by design.

| Option | Why not |
|---|---|
| Log a confirmation, on which any gateway cuts | It ages like the order: the gateway can die, and the next needs hours for its snapshot |
| Holders check the archive | It is on another machine, and they would disagree about the log's start |
| Take the snapshot before the order | The order makes earlier frames final for the index, which the snapshot needs |

**Cost.** A second verification, at 55,000 maps/s beside a snapshot at 4,400. An interrupted `truncate` must be repeated.

**Tests.** `tests/gateway/test_retention_routes.py` runs the gateway and the command. The simulator checks the order of the steps against
real holders, with a model of the gateway.
