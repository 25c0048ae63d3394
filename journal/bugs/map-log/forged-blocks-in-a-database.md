# One holder served forged blocks from its database

**Found** by a model, by reading the code. On real processes, three blocks in two holders' databases were
then replaced by a linked run of other maps, and both gateways returned 700 of them.

**Cause.** A read checked a block against its own header and the next one. Only the scrub reached the
place where the run left the genuine chain, up to 34 hours per year of log later. If the run's last header
led back to the chain, the scrub took that block for damaged, and its repair never ended.

**Fix.** A holder compares a block's end position with its peers before it serves the block
(`holder/block_checks.py`). That also covers edits of a running holder. A majority's contradiction
quarantines the database. An irreparable block starts the same check, and so does a peer's segment that
contradicts a recovering holder, which used to quarantine itself on that one peer's word.

Checking the blocks that holders read from each other was tried and dropped. Each block then waited for the
peers' `fsync`, and in 2 of 8,000 simulator seeds a refill did not catch up. A holder that copies a forged
block is never confirmed by a leader, and starts its refill again.

Rejected on paper: checking all headers at the start misses the run above; a MAC per block does not exist
for older or restored blocks; and signed checkpoints are optional, so a forger would omit them.

The same mistake was in elections. Stored commit indexes lag, so at a cold start one edited disk with a
later log epoch or commit index could replace the last saved records. What a majority has stored under
one log epoch now counts as saved.

**Cost.** Reading a stored block takes one more round trip between holders, and waits for a majority
for [up to 1 s](slow-peers-delayed-block-reads.md). A holder without any peer serves old maps only once its scrub has ended.

**Remaining.** Records appended to one disk are still [adopted at a cold start](edited-backup-signed.md),
unsigned, since they look like records that two other disks have lost. So is an edit of a last record that only three disks had.

**Tests.** `tests/replication/test_edited_disks.py`.
