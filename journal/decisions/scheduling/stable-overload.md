# Overload

**Problem.** The first version with solvers collapsed. At 800 receivers and 6 to 9 cores of steal, latency reached 81 s, leaders changed, and receivers took six times their usual CPU time per frame.
Confined to a third of its CPU for 16 s, a cluster of 250 saved nothing, and had not recovered 14 s later.

`experiments/overload.py` confines a running cluster, and prints maps and cores every 2 s. The causes, in the order found:

| Cause | Evidence | Change |
|---|---|---|
| 512 frames were opened at once, so all their first iterations preceded any second one | No map for 10 s, and an election then discarded the work | The window shrinks while the median delay exceeds the path's by B |
| A receiver that moved made solvers refuse every sum in flight that held it | 11,335 refused sums | The old aggregator returns the receiver first |
| A link whose backlog had drained stayed registered for writing, so its node spun | Receivers stayed at four times their CPU after the release | Fixed in `transport/server.py` |
| A late radio's measurements took the interpreter's path | 45% of a receiver's samples | The kernel admits them in batches |
| A briefly silent solver had its whole backlog repeated | 226 attempts a second for 100 frames | An old backlog is repeated only after a further 4 B |
| An aggregator that returned after a silence still had its old orders, whose sums overlapped the new ones. Each refusal caused another order | 22,921 refused sums; participation 88% | Orders and sums carry a generation. The silence timeout is at least twice the queueing |

A round trip had been sampled from the newest request that an answer covers. A starved receiver answers all of its requests together, so that hid the queue. It is now the oldest.

**Result.** 800 receivers on `field` links, confined to 12 of the 25 cores that they need, for 10 s; maps per second in each 2 s:

| Version | While confined | After | Elections | Refused sums |
|---|---|---|---|---|
| With the window | 29, 38, 1, 21, 125 | 179, 219, 158, 95 | 0 | 63 |
| Also the receivers' fixes | 44, 98, 34, 23, 68 | 91, 336, 100 | 0 | 22,921 |
| Also generations | 24, 82, 63, 12, 23 | 143, 192, 251, 102 | 0 | 0 |

The hosts differ between rows. The leader stays and no standing queue remains, but the rate is uneven, and its mean of about 45 is under half: radios and emulated links take 3.6 of the 12 cores whatever the rate.

**Wrong guess:** that diagnostics took 38% of an overloaded receiver. That was a wall-clock profile of a starved process; by CPU time they take about 1 ms a second.

**Two faults that the later checks found.** A frame closed as `insufficient` while a lagging solver held its answers, although other frames were being answered. Those answers now count as evidence. The first version of that rule
let a frame wait for receivers that were cut off, until the window was full. And a coordinator crashed if an aggregator disconnected in the step of a poll, which only `chaos` at 800 receivers showed.
