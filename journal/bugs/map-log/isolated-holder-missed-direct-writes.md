# A holder without peers served blocks that were written directly into its file

**Found by** a model, as the remainder of [an earlier fix](isolated-holder-served-edited-blocks.md). On real processes, four holders
were frozen, and the pages of two blocks in the fifth's open database were overwritten. A gateway returned 100 forged maps of 100.

**Cause.** The holder trusted its scrub until SQLite's `data_version` changed, which only SQLite's own transactions do.

**Fix.** The holder remembers what it verified, instead of watching for writes (`holder/block_digests.py`). The scrub and each
compaction add the block's end position to a keyed digest of its group of frames. If no majority confirms a block, the
holder compares the headers of that group with the digest. A difference declines the read and restarts the scrub.

One digest per block lost, since it grows by 49 MB a year. So did the file's modification time, which the holder's own
checkpoints also change.

**Cost.** 128 KiB of memory, and one more hash of each record per scrub. A read without a majority also reads up to 750 headers
per year of log. An edit is no longer noticed at the next read of any block, but at a read of the edited ones, or by the daily scrub.

**Tests.** `test_holder_without_peers_serves_no_block_that_changed_after_its_scrub`, and `tests/holder/test_block_digests.py`.
