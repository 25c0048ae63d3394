# A row added to a backup replaced saved maps

**Found** by an independent tester (a model). `restore` printed the genuine chain hash, and the
holder then served 20 invented maps.

**Cause.** Verification and the scrub jumped from each block's end to the next block, so they never
saw a row between two keys. The scrub did not check the links between blocks either.

**Fix.** Every block read checks that the next row starts at its end, which costs one more query. A
copy refuses any row outside the chain. Several linked rows that are written directly into a
holder's database need [a check with its peers](forged-blocks-in-a-database.md).

**Test.** `test_backup_with_an_extra_block_is_not_installed`,
`test_block_outside_the_chain_is_never_returned`.
