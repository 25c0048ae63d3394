# One flipped bit in a backup made every holder discard its log

**Found** by an independent tester (a model). `restore` accepted a backup with a lowered block key.
One read then made all five holders quarantine their databases, and after a restart 5,547 saved maps
were `insufficient`.

**Cause.** No checksum covers row keys, and nothing compared them with the rows. A wrong `records`
key could likewise make a write delete a saved record. The holders also refilled a prefix from each
other, and an election adopted it, since only an empty log counted as lost.

**Fix.** A copy derives every key from its row, and a holder checks the keys that it reads. A
quarantined log counts as lost until a leader has synchronized the holder. If no whole log is left,
the cluster waits for a `restore`.

**Test.** `test_restore_repairs_a_damaged_row_key`,
`test_sequential_read_detects_a_damaged_row_key`,
`test_prefix_that_corrupt_holders_refilled_is_not_adopted`.
