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

Nothing was built, and the goal is missed as before.

| Option | Why not |
|---|---|
| Fetch another gateway's index | Its check alone ran at 200 MB/s on a cached 13 MB file, so 8.4 GB need over 40 s, and their transfer 70 s at 1 Gbit/s. Minutes are possible, but gateways have no link, and one would trust another's disk |
| A recent snapshot for the present, and a rebuild behind it | The only design that can meet 60 s. The snapshot must be under 40 minutes old, and an action on an old hop reads rows that it lacks, so the two indexes could issue different incident ids |

## Incidents

They still grow without bound, by 280 bytes each in each of 32 snapshots: 0.7 GB after five years at 45 a day. Keeping them for good is a promise, so none is dropped.
