# A holder that few peers answered served edited blocks

**Found by** a model, as the remainder of [the comparison of blocks](forged-blocks-in-a-database.md). Another model
found the second case by reading the code.

**Cause.** Without a majority's reply, a holder served a block in two cases:

1. It had finished a scrub, although the database could have been edited since.
2. One peer confirmed the block, although two holders may have the same edit.

**Fix.** After reading a block, the holder compares SQLite's `data_version`. If another connection has committed, the
scrub no longer counts and starts again. Without a valid scrub, only a majority confirms a block.

**Cost.** One more statement per block read. While no majority replies, a restarted holder serves old maps only after
its scrub, even if one peer agrees.

`data_version` missed [direct writes](isolated-holder-missed-direct-writes.md), and digests have replaced it.

**Tests.** `test_holder_without_peers_verifies_its_blocks_again_after_an_edit` and
`test_two_edited_holders_do_not_confirm_each_other_while_the_others_are_frozen`.
