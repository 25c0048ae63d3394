# Faults that need separate machines

## Questions, written before each cluster was started

1. **48 receivers, 8 machines, 18 cores.** SIGKILL keeps the kernel's unsynced writes, so no run on one machine has tested the `fsync` calls of the measurement log with free slots, or of the holders' segments.
   Does a power loss on every machine lose an acknowledged measurement or a saved map? And with five holders on three sites 20 ms apart, which the link emulator cannot arrange, do maps resume within 1 s of a site's loss?
   Neither answer depends on the fleet's size.

## Power loss and a lost site

Commit 4d8a32d. The servers were on sites of two, two and one machine, 20 ms apart. `chaos --fault none` recorded all 48 radios and four subscribers from a machine that stayed up, and checked every promise.

| Run | Faults | Result |
|---|---|---|
| 127 s | Three power losses on all seven machines, which drop unsynced writes: within 2 s of each other; the receivers 7 s after the servers; and after the receivers had been cut off for 7 s | Passed. 608,243 measurements were acknowledged, all 827 `insufficient` frames were recovered, and 200 of 200 sampled maps equalled SOMP |
| 77 s | Each site cut off for 8 s | Passed, with no `insufficient` frame. The latest map took 1,136 ms when the leader's site was lost, 739 ms and about 400 ms for the others, and 1,256 ms when the first site returned |

The new leader was elected 0.32 s after the cut. The rest is the small fleet: it needs three iterations or more, each of which crosses the sites twice, so the median was 160 ms and maps reached 840 ms without any fault.
So the goal of 1 s was missed at this size.
