# Storing and serving maps of 600 channels

Measured on generated logs of `dense-blocks`, on four busy cores.

| Problem | Before | Change | After |
|---|---|---|---|
| Every holder compacted 512 records in its event loop, at the same frame | 164 ms | Blocks of 256 KiB | A tenth as many records per block, and 3% more disk |
| An alert stream replayed its block for each step, after a poll of 100 ms and a commit | Up to 1,000 maps at 0.3 to 0.7 ms | The indexer yields each step's alerts before it commits | 22 to 49 ms from the frame's end, on loopback |
| An index batch held 12,000 decoded maps | About 700 MB, by estimate | At most 4 MiB of records | Workers peak at 335 MiB, in exports |
| The waterfall visited every cell 25 times a second | 95% of the page's thread | Each map's pixels are cached | 30%; 26% on `mixed` |

## Not built

- Packed binary columns in the record. They would make blocks cheap to code, but earlier releases would read such a map as empty,
  and smaller blocks removed the stall without a new format.
- A count of covariance maps in the index's channel vector. That changes the layout, so every gateway would rebuild for hours and
  snapshots would need converting. The count is a series of its own.
- A vectorized emission tracker. A rebuild runs three trackers per map, at 720 to 1,400 maps/s. Decoding would remain, so the gain is about 2.
- Polling the index every 15 ms with a commit each time. A commit with 200 open incidents takes 23 ms.
