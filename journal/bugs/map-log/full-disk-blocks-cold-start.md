# One full holder disk blocked a cold start

**Found by** a model, by reading the code. After a power loss of every node, no map was saved while one holder could
not write. Nothing saved was lost.

**Cause.** An election among recovering holders needs all of them, and a holder that could not write neither granted a
pre-vote nor promised. After a clean stop it did not even start: SQLite could not create its shared-memory file.

**Fix.** Such a holder opens its database without writing, and answers `Prepare` with its log and a promise that it keeps
in memory. That reply counts only toward "every holder", and only while a majority's promises are stored.

**Why it is safe.** When the successful round was sent, every holder enforced the promise, and a majority had stored it
(a change of `is_writable` restarts a holder's count of rounds, as a new nonce does). A holder forgets it only by
restarting, and then accepts nothing until a leader's round succeeds. An earlier leader cannot get a non-recovering
majority, since those holders refuse it. It cannot get every holder either, since one stored promise outlasts any minority
of old disks. So a full disk does not count as one of the two damaged ones. The log that such a holder reports may have
unwritten records, but they are a leader's proposals, and safe to adopt like any others.

**Evidence.** The simulator passed 10,000 seeds with more full disks, restarts and power losses than usual. That says
little about the majority of stored promises: 6,000 such seeds also passed without that condition, so it rests on the
argument above and on its own test. On real processes, maps resumed with two full disks after a kill and after a clean stop.

**Cost.** Two fields in the protocol. The `recovery-without-round` mutant needed new seeds.

**Tests.** The three `test_cold_start_*` in `tests/replication/test_proposer.py`, and
`test_holder_starts_on_a_full_disk_and_reports_its_log`.
