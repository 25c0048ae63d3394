# Truncating the map log

## Problem

A holder grew by 1.5 TB in five years, and an index rebuild of that would take 43 days. The only way to drop
data was a new cluster, which lost the licences, the incidents and the sites' keys.

## Where the snapshot lives

| Option | Why not, or why |
|---|---|
| A file that holders exchange, as in Raft | Needs its own transfer, repair, scrub and backup, and holders would have to understand gateways' state |
| Only in the archive | A gateway without an archive could not start, and deleting old archives would lose the licences |
| **In the log, as attachments before the cut** | Everything above exists already. The holder's part is one message, `Truncated`, and two stored fields |

The cost is one copy per cut in the retained log. Daily cuts would keep 400 copies for 13 months, so the log is cut 32 times per period.

## What the snapshot is

A list of "state" (licences, sites, open incidents) would miss every kind that somebody adds later; revocations and
server lists were being added at the same time. The index is already a function of the log, so the snapshot is the index
with the per-frame tables pruned, and an unknown table survives. Its format can no longer change freely:
`tests/stored_formats/test_truncated_log.py` guards that.

The live index cannot be used: it is at the log's end, and a new gateway needs the state at the cut to derive the retained months.
So a gateway indexes the removed frames a second time, at 4,400 maps/s.

The first guess was that the index reads back only to frames that await recovery. Reading its code found four more:

- a replay starts at the start of its outage, not at the open frame;
- a level report reads the maps that it measured, and can be delayed by an outage;
- an area alert reads the maps since the channel's last sighting, which can be years old;
- an officer's action on a hop has that hop's block grouped again, at any age.

The first three move the cut back. For the last, holding the cut for every acted-on incident would have kept months of maps for one
comment. The index records the actions that really regroup, and an order makes earlier frames final from its log position on, so all gateways agree.

## A holder behind the cut

It trusts one peer for where to continue, since with three holders only one may be up. It deletes nothing on that word, and
accepts no `Synchronize`, until the cut is in its own saved records. A gateway does trust a holder's report of the cut: an edited
disk could hide maps behind status 410 until it is replaced and the gateway restarts, but not change or delete any.

## Not built

- **Voting before the history is copied.** A new holder could take the newest block and fetch the others backwards, and vote within a second for any length.
  But an operator who replaces holders one by one, each once it shows `serving`, could then lose every copy. [New nodes](new-nodes.md) has the faster copy that was built instead.
- **A second, recent snapshot for new gateways.** It would need two indexes per gateway, or a copy out of an 8 GB file. Maps and status are served at
  once; history queries meet 60 s only up to about 250,000 retained maps.
- **Segment files for the holders' blocks.** SQLite reuses the freed pages, which levels the size without a second storage path. The file does not shrink.
- **An index of recovered maps in the archive.** An export of archived frames reads on until they no longer await recovery, once per 4,000 frames. That is slow inside a long outage.

## Results

2,200 seeds of `tests.simulator truncation` and 162 placed faults lost nothing. The one failure was the checker's: it read a gateway that was down.

A TLS cluster of 36 receivers with 10 ms frames and 120,000 generated maps ran on four cores of a host with a load average of 94. Each truncation removed 25,000 maps.
The command did not lower its priority yet.

| Phase | p99, ms | Maximum, ms |
|---|---|---|
| No truncation, two periods | 296; 115 | 324; 135 |
| Truncation, two runs | 493; 373 | 562; 454 |
| Truncation with the command and one gateway killed, and the other gateway and a holder wiped | 374 | 496 |

With the command at niceness 10 and a load average of 43 to 88, three truncations had p99 215, 119 and 145 ms (maximum 295), against 82, 90 and 56 ms
between them. The run with faults had 380 ms (maximum 502). Both changes lower the figures, so the niceness's own gain is unknown.

In the first series of runs, another pair fell into the backlog of the cluster's start, with maps 38 s late before and during the truncation. The stream had no gap,
and both gateways returned all 120,000 maps unchanged from the archive, at 9,000 to 10,000 maps/s.
