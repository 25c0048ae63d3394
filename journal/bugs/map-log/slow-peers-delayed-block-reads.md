# Slow disks at other holders delayed or failed reads of old maps

**Found by** an independent tester (a model), who tested [the comparison of blocks](forged-blocks-in-a-database.md) with
a delay in the holders' `fsync`. No release has the bug. Six reads of one stored map each, on real processes:

| Holders | 0.3.0 | With the comparison | Fixed |
|---|---|---|---|
| Five with a 400 ms `fsync` | 0.4–1.2 s | 0.7–1.8 s | 0.5–0.9 s |
| Three with a 1.5 s `fsync` | Under 0.1 s | Up to 1.7 s; in a second run, two got status 503 | Up to 1.0 s |
| Two down, and one blocked in `fsync` | Under 0.1 s | Status 503 | Up to 1.0 s |

**Cause.** A holder waited for its connected peers without a limit, and one that is blocked on its disk keeps its links
open. Also, a query, its reply and the segment each left only after the sender's next `fsync`. A gateway gives up after 2 s.

**Fix.** Those messages leave before the write, as newly saved records do. A peer that has not replied within 1 s counts
like a disconnected one.

**Cost.** While no majority replies, each block takes up to 1 s. The holder then
[relies on its scrub](isolated-holder-served-edited-blocks.md), as it does without peers.

**Tests.** `test_no_hop_of_a_block_read_waits_for_a_due_fsync` and
`test_peer_that_is_blocked_on_its_disk_counts_as_one_that_cannot_tell`.
