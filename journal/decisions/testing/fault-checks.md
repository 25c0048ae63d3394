# How strict the fault checks are

## Problem

The checkers' authors had relaxed five of their own checks. A model that wrote none of the code
compared every check with the promises in the README and `docs/guarantees.md`: saved maps are
durable, immutable and unseen before; contributors are listed and count once; maps are ordered, and
`insufficient` means under 60%; acknowledged measurements are used or excluded; healthy maps equal
SOMP within 200 ms; raw data stays in its receiver.

## The relaxed checks

| Check | Verdict | Change |
|---|---|---|
| Scores within 0.12 σ RMS | The limit was sound: it noticed 99.7% of 32,000 single double counts. But only 30 maps per schedule were checked, so a double count during a failover would pass | Every map, with the exact method below |
| `no_measurement` is accepted after a late or unconnected send, or a slow acknowledgement | Needed: a send is not a delivery, and the promise asks only for an explicit reason. `power-loss` tests survival without any exemption | The 0.8 s allowance became two group commits plus 0.3 s. Healthy acknowledgements had grown to a median of 0.86 s, which exempted over half of all measurements |
| A phase owns the frames that end during it | Sound. The fault starts only when earlier frames are delivered, and the phase lasts until recovery | None |
| Simulated block sizes scale with the round trip | Sound. It concerns only liveness, and the production limit (a 5 s round trip) is beyond the 2 s link timeout | None |
| An acknowledgement need not be on disk if a conflicting saved record replaced it | Sound. It still counts toward a majority, and the checker fails if that record is ever saved | None |

## Other checks that were weaker than their promise

| Was | Now |
|---|---|
| `none` had no limit, so excluding healthy receivers as `late` passed every schedule | p99, backlog, no `insufficient`, and 99% of maps with every receiver |
| A map could arrive 0.5 s before its frame ended; 1 s in the simulator | 10 ms in both |
| The drain rate started at the first map, so any delay before it was free | It starts when the holders are released |
| "Nothing published" looked at two subscribers | Every client |
| "480 up" and the return of the fleet had no bound on delay | The same 6 s as the outage |
| Any reported problem counted as "says why" | It must name the failed write |
| The out-of-range receiver could answer correctly through the express path | That path is off in it |

Clients still cannot tell whether `late` or `offline` is true under a fault.

## Scores

The first plan was to keep the RMS limit and apply it to every map. Rounding alone then reached
0.102 σ in 1,250 maps, so a long run would have failed for no fault. Rounding each recomputed term
to its 8-bit code removes that noise: the largest difference in those maps was 0.004 σ beyond the
rounding to tenths. The limit is now one term (0.026 σ at 800 receivers) on any channel.

The new check found a real fault. A frame that ended stepwise published the scores of the last
fitted state rather than of its own channels: 34 of 300 `path-loss` maps at 40 receivers, and none
of 400 `limit-30` and `surge` maps at 800. One more iteration in that case fixes it.

## A wrong reason

On separate machines, three maps said `no_measurement` 0.66 s after a partition healed. The
measurement was queued behind 600 resends. Exempting that case would have weakened the check, and
calling every awaited measurement `late` would have hidden a dead radio. The receiver now says
whether its radio is sending, and only then is the reason `late`.

The later change of the acknowledgement limit, from 0.8 s to two group commits plus 0.3 s, was
reviewed by another author. It only adds measurements to those that must have been used.

## Saturated maps

`chaos --scenario crowded` failed on correct maps. A saturated frame may end before SOMP would
(`saturated-frames.md`): offline at 800 receivers, none of 24 maps equalled SOMP, and the scores were
up to 437 terms from leave-one-out, because nothing had been fitted. With 128 receivers it passed,
since those maps are nearly empty.

| Option | Verdict |
|---|---|
| Skip both checks for saturated maps | A double count or an invented channel would pass under a jammer |
| Find the fitted channels by search | A search over subsets can explain any error in a few scores |
| Store the fitted channels in the record | A format change for the checker's sake |
| Also accept the scores with nothing fitted, at the same tolerance (kept) | One receiver counted twice is still noticed |

A sampled saturated map that differs from SOMP passes only if SOMP's is saturated too, every channel
is occupied in the ground truth, and it lists at least as many. That admits other true channels than
SOMP's, which the documented behaviour needs, and nothing else.

## The first runs at 800 receivers

| Finding | Cause | Change |
|---|---|---|
| `partition` reported no recovery rate, after 17 s of late maps | The recovery phase began when live maps were timely, which a heavy recovery postponed until it was over | The phase also begins with the first recovered map |
| `power-loss` used 99.2% of the acknowledged measurements | 48 receivers that had just started counted as slow, and the backlog did not wait for slow receivers | An old backlog waits for all whose answers are not overdue |
| It still used only 99.98% in an overloaded fleet | Probably answers that were overdue only because they were queued | Under congestion it waits for those too. The next run used all |
| On `field`, a healthy cluster took 35 s to count as recovered | The check needed one map with all 800 receivers | On lossy links, each receiver must have contributed to some current map |
| Correct radios were refused as ahead, on a starved machine | A step judged measurements by the time of its start, and had waited for the CPU since | The time of the read |
| Simulator, `outage` seed 319: a valid measurement was `invalid` | After 60 refusals by a full log, the receiver compared it with the last stored one, a workload period earlier | A refused measurement also ends the comparison |
| Simulator, `full` seed 594: an acknowledged measurement was `invalid` | The workload repeats after 61 frames. A radio skipped one period, so it did repeat its buffer | The checker accepts `invalid` only for a measurement that equals its radio's previous one |

## Later changes

[Changed checks](changed-checks.md) has the verdicts on later changes, and
[this entry](../../bugs/testing/chaos-passed-unchecked.md) the checks of `late`, `offline` and the whole roster.
