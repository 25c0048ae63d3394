# Making the simulator find rare schedules

## Problem

A simulator that passes proves little until it fails on code known to be wrong. Seven weakened rules
had lost a value in the protocol's model. The question was whether a seeded search would find them in
the real state machines, whose pre-votes and leases make competing leaders rare.

## What each change gained

Seeds that broke promise 1, of those run:

| Fault generator | First round counts | Stored incarnation | Recovery without a round | Reused epoch |
|---|---|---|---|---|
| Independent faults, some right after a reply | 0 / 1,500 | 0 / 1,500 | 0 / 1,500 | 0 / 1,500 |
| A trigger per protocol step; a split with one holder changing sides | 0 / 3,000 | 0 / 3,000 | 2 / 3,000 | 0 / 3,000 |
| Fewer kinds of fault per seed; single-coordinator clusters | 0 / 4,000 | 0 / 4,000 | 3 / 4,000 | 0 / 4,000 |
| Lease fix; power loss drops unsent data; orphaned records | 0 / 4,000 | 2 / 4,000 | 6 / 4,000 | 2 / 4,000, as stalls |
| A candidate delayed from all but one holder | 2 / 4,000 | | | |

Plain Paxos (101 of 1,500) and a dropped promise (310 of 1,500) fell to the first generator.

No schedule is scripted, but `split_cluster`, `orphan_records` and `delay_candidate` were written
with those counterexamples in mind; they draw the nodes and times at random. An unknown bug that
needs five coincidences of another shape could well be missed.

## Wrong guesses

- **Partitions that only delay.** Stalled data outlived its sender's power loss and was delivered
  before the restarted process could connect. So a leader could never leave records on a minority.
- **The literal mutants.** Two rules are partly covered by other parts of the design. A coordinator
  forgets a holder when its link closes, so the nonce matters only when a running holder replaces a
  corrupt database; that had to become a fault. And a quorum of pre-votes reveals every elected epoch,
  so `(highest counter + 1, id)` should never repeat one. The mutant instead takes the lowest
  `(counter, id)` that the holders accept.
- **Checking only across epochs.** The reused epoch first showed as a stall: the leader had dropped a
  record saved in its own epoch number, which the checker did not compare. It does now.

## Two test errors

- With 3-record blocks and a 90 ms round trip, a holder fetched more slowly than the log grew. That
  is a real limit (one block per round trip; at production sizes, 5 s), but the seed's sizes were
  outside it. Block sizes now scale with the drawn round trip.
- The fsync check rejected an acknowledgement whose record was replaced, in the same transaction, by
  a conflicting saved one from a peer. That record can never be saved, so the check exempts this case.

## Cost

Running the map log alone is about ten times cheaper per seed than running every role, and promise 1
needs the most seeds. Hence the two modes.

## Production-like timing

With 50 ms frames, 2 ms links and free CPU, no seed had a round trip or an `fsync` longer than a frame.
Drawing 10 and 25 ms frames, field links, CPU time and co-sited emitters made a `full` seed about four
times dearer (1.4 CPU s). The first runs found two faults that the old settings could not reach:

- With an `fsync` as long as a frame, a holder always had a write waiting, and never answered a read
  (23 of 1,048 seeds).
- After the holders' clocks had been 30 s ahead, the coordinator kept a range query open for future
  frames, and a healthy fleet got no live map for 30 s (5 of the first 8 such seeds).

Random faults last at most 2 s, too short for backlogs and full logs. So the long outages are scripts,
in a mode of their own.

In `full` mode, 4 of 400 seeds then failed because a holder never caught up. The block size scaled with
the `log` mode's append interval, so a holder fetched 3 records per round trip and two fsyncs against
100 new ones a second. Production blocks have 512. Counting the frame period and one fsync left 1 of
1,200; both fsyncs now count.
