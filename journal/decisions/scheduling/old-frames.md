# Whom an old frame awaits, and how many are in flight

**Problem.** An independent check (by a model) on shared cores saw 72 `late` exclusions of healthy receivers in recovered maps, and a frame gets only one of those.
Old frames waited 4 B + 2 R for the receivers that had a route and were not suspect. `tests/coordinator/test_pace.py` isolates five causes, and 9 of its 10 cases failed:

| Cause | The old wait |
|---|---|
| A receiver stalls for over 0.8 s | Expired |
| The whole fleet stalls just after a quorum has answered | Expired, although no peer had made progress |
| A receiver reconnects, or its only aggregator is silent | None |
| Its radio is not sending for a moment, and has yet to resend the frame | None |
| After a partition that closed no link, it resumes just after the first 60% | None: its delay made it suspect |

With 40 real receivers, two aggregators and then one receiver were paused for 1.2 s during a recovery. 128 of 248 recovered maps had 1,124 `late` exclusions, and now none has any (one run each).

## Rounds

| Option | Result |
|---|---|
| Reject a result that lacks a receiver, and solve the frame again | Not built. It doubles the work during a stall, and still needs a bound |
| A receiver that has missed one wait is not awaited until it contributes | Not built. One that is always the slowest would never return |
| One allowance for all of a frame's iterations | Not built. Once it is spent, the frame ends with a bare quorum |
| Count rounds of a quorum's answers, and remember who kept pace in each (kept) | All ten cases pass |

A round takes at least B, so beside a prompt fleet the limits are still times: 0.8 s in a backlog, and 2.4 s in recovery. The second is what 512 frames in flight hide at twice real time.
**Cost:** a receiver that fails during recovery stops it once, for 2.4 to 3.2 s. One that is absent for longer is still missing from those maps.

## One rule for both windows

Recovery had its own controller, which measured the live latency at its minimum size. With throttled receivers that took 5 s. Both windows now compare the queueing with a baseline.
Recovery also stopped opening frames while 64 maps awaited a live record, which halved its rate when results came in bursts.

40 receivers and the servers on three saturated cores of a busy host, single runs:

| Recovery shrinks while | Times real time | Live p50; p99, ms |
|---|---|---|
| Live latency exceeds 0.85 B and its probed baseline (before) | 0.59 | 186; 338 |
| Queueing exceeds its baseline by B/8 | About 1.1 | 446; 1,080 |
| Queueing exceeds its baseline, and a live frame is over 0.85 B late (kept) | 0.54 | 212; 365 |

A larger window exposed another fault: during an outage, frames kept waiting for radios that were seconds behind, so maps stayed 2.4 s late instead of closing. They no longer count then.

## A solver's steps

**Wrong guess:** that old hints made an overloaded solver slow down. Iterations stayed at 1.8 to 2.0. First queries did not count as work, so whenever the oldest frames awaited answers,
one step planned hundreds of them. No frame finished for seconds, the solver was judged silent, and its frames were repeated.
A step now starts or evaluates at most eight attempts, and a backlog's share their messages. A new view wakes old attempts only if it changes what they await.

`overload` seed 25 saved 43, 85, 7 and 4 maps per period, and now about 30 a second throughout. A backlog of 6 s on the three cores above, in single runs on a noisy host:

| | Times real time | µs per map: solvers | Aggregators | Receivers | Coordinators |
|---|---|---|---|---|---|
| Before | 1.9 | 4,690 | 3,040 | 4,150 | 1,770 |
| After | 2.7 | 3,720 | 2,140 | 3,270 | 1,150 |

The receivers' work per frame is unchanged apart from larger requests, so part of that difference is probably the host's.
