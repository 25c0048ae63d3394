# New nodes on a long log

## Problem

With 30 days of 10 ms maps (20 GB), a new holder voted after 3.5 hours, and a new gateway answered history queries after 14 to 16. The goal for both is 60 s.

## The holder

Each block was decoded and hashed by its sender, decoded twice more by the new holder, and encoded again: 21,000 maps/s, or 1.7 MB/s.
The roofline of any copy is the link: 20 GB take 160 s at 1 Gbit/s. So only voting before the copy can meet 60 s.

| Option | Result |
|---|---|
| Vote first, copy backwards | Not built: replacing holders one by one could [lose every copy](retention.md#not-built) |
| Copy the stored bytes from one peer | Not built: one latent bad block would spread to every replaced holder |
| **Copy them if a majority has the same SHA-256** | Below. Any disagreement, old peer or timeout returns to the decoded path for a doubling span |

A TLS cluster of 32 receivers published on four cores of a busy host, and one holder was wiped repeatedly. The log came from
`benchmarks.history generate`. The time runs from the holder's start until `status` shows it `serving`.

| Log | Decoded, s | Stored blocks, s |
|---|---|---|
| 360,000 maps | 16.5 | 1.2, 1.5, 1.0, 1.5 |
| 1,080,000 maps, while both gateways rebuilt their indexes | 67 | 5.8, 3.9, 3.2 |

In the first row the copy itself ran at 21, 25, 32 and 40 MB/s, which extrapolates to 8 to 16 minutes: **60 s is still missed**, and holds up to about two days of maps.
One request is in flight, and waits for a majority's background step and for an fsync; these were not separated. Live p99 during those copies
was 79 to 131 ms, and 113 ms during the decoded one. In the second row it was 204 to 587 ms, and 401 ms.

**Trap.** A holder finds cuts by decoding records. The sender therefore ends a run at the block with its cut, and serves none while it may itself have passed over one.

540 simulator seeds of `log` and `truncation`, with 232 accepted copies and 77 refused ones, passed.

## The gateway

The goal is missed for every query that needs the index. Status, the fleet and maps take under 2 s.

| Option | Why not |
|---|---|
| Fetch another gateway's index | Its check alone ran at 200 MB/s on a cached 13 MB file, so 8.4 GB need over 40 s, and their transfer 70 s at 1 Gbit/s. Minutes are possible, but gateways have no link, and one would trust another's disk |
| A recent snapshot for the present, and a rebuild behind it | The only design that can meet 60 s. The snapshot must be under 40 minutes old, and an action on an old hop reads rows that it lacks, so the two indexes could issue different incident ids |

### The attempt with a recent snapshot

The log's own snapshot does not help: it is at the cut, so all retained maps follow it, and by default there is none.
`experiments/recent_snapshot.py` prunes an index at the present instead, without an order, and lets it follow the log beside a full rebuild.
The logs are those of the incidents' property test, with outages, recoveries and actions. Officers then act on old ids, and nine kinds of answer are compared.

| The snapshot keeps | Actions on current ids | Actions on ids that were merged | Compressed size |
|---|---|---|---|
| What a cut's does | Equal in 24 of 24 seeds | **The indexer fails in 10**: it regroups a block that it lacks | 0.4 MB with 900 incidents |
| Also every block's incident state, and the recovered maps | Equal in 24 | Equal in 24 | 3 MB more per hour of log: **2.1 GB for 30 days** |

The last hour's occupancy and alerts add 7.4 MB. Indexing them instead takes 58 to 77 s, at 4,700 to 6,200 maps/s.

So the small snapshot is wrong, and the right one is not small. 2.1 GB are about 3.6 GB of rows, which cannot be saved in the log every 40 minutes;
copying and installing them from another gateway was not measured, but is 40% of the whole index. Neither was landed.

What would work is a periodic order that makes old hops final, as a truncation's does. It changes what an officer's action means, gateways of 0.9.0 would
ignore it during a rolling upgrade and so issue other ids, and 36 snapshots a day of 8 MB or more would add a quarter to the log.

## Incidents

They grow without bound, in each of 32 snapshots. Keeping them for good is a promise, so none is dropped.

The first estimate, 0.7 GB after five years at 45 a day, came from a log with two minutes of maps a day. Consecutive maps of the same scenario, with 5% of the band
licensed, gave 260, 495, 713 and 908 incidents after 20 to 80 minutes, or 15,500 a day. Snapshots an hour apart, which keep as many minute cells, differed by 283 and 323 bytes
per incident in two runs. That is 1.7 GB per snapshot and year, and 55 GB per holder. With 13 months of retention it adds 13% a year, but with 30 days the first year's exceed the maps.

| Option | Why not |
|---|---|
| Fewer cuts when the snapshot is large | Maps would stay over the promised 3% longer |
| Save only the parts that changed | An earlier snapshot's parts precede the next cut, and are removed by it |
| Move ended incidents to the archive | The real fix. It changes the snapshot's format, and incident lists would need an archive |
