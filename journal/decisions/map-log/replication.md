# Replicating the map log

## Problem

Multi-Paxos with a recovery rule for old disks had been model-checked for one slot. Catch-up, reads,
the hash chain and failure detection were open. A failover has about 250 ms.

## Slots or one sequence

Per-slot adoption can combine slot 7 of one leader with slot 8 of another, which breaks the hash
chain. A record also covers a variable number of frames, so two leaders need not agree on slot
boundaries. Replicating one sequence (adopt the highest log epoch, then the longest log) has neither
problem. The per-slot form was rejected on paper and never built.

The chain then paid for itself. A position (frame, hash) names a whole prefix, so:

- `Commit` needs no epoch, and any holder that has the position may commit it;
- a catch-up segment needs no session: it either continues the local chain or is ignored;
- the leader keeps only 512 saved records, and peers supply the rest.

A recovering holder serves saved records to its peers, although not to gateways. After a cold start
everyone is recovering, and a holder that is behind could otherwise never reach the leader's window.

## Failure detection

| Option | Why not, or why |
|---|---|
| Standbys time the leader's heartbeats | Needs coordinator-to-coordinator links, and says nothing about whether the leader can commit |
| Holders renew a lease on any heartbeat | A leader that sends but cannot hear keeps it until it gives up: two timeouts |
| Holders renew it when the confirmed round increases | Chosen: one timeout for every kind of failure |

Only the last was built. Gaps between maps are in `docs/map-log.md`.

A slow fsync on a shared disk stalls all holders at once and would look like a dead leader. The first
rule ignored any gap between a holder's events that exceeded a third of the timeout. With heartbeats
further apart than that, the lease then never expired. No checker failed; it showed as a mutant that
the simulator caught far too rarely (`simulator.md`). Now a gap counts, but at most a third.

## The cluster's clock

The midpoint of a probe's round trip is biased by whatever delays the reply, such as an fsync in the
same batch. The first draft kept the best of 40 samples and needed a special case for long bursts of
slow replies. One sample per holder, whose error bound grows at the maximum NTP slew rate, is shorter
and needs none. A sample outside both bounds is a clock step and replaces it at once.

## Bug found by the simulator

A holder with a full disk whose database then proved corrupt started a new one but kept the write
error. It ignored `Prepare` until a write succeeded, and had nothing to write. The first 1,000 seeds
hit it.
