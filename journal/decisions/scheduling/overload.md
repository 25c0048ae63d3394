# Faults at 800 receivers

## Problem

The fault suite had passed with up to 96 receivers. Its first run at 800 failed 8 checks. A small
fleet answers far inside the 80 ms straggler timeout; a full one, catching up, does not, and rules
that took "slow" for "absent" turned a short delay into a collapse.

Figures are single runs on a 32-core virtual machine that other jobs shared. Where changes were
measured together, the table says so.

## What failed, and why

| Symptom | Cause | Change | Result |
|---|---|---|---|
| Under churn, 13.8 s of latency and 1,576 `insufficient` maps with 99% of the receivers running | A query without a quorum after 80 ms was reissued whenever an unasked receiver had connected. Five restarts a second discarded every large tick | Reissue only if the receivers already asked cannot make a quorum, or after a timeout that doubles | With the next row: p99 111 ms, no `insufficient`. By itself, in virtual time, a fleet with 400 ms round trips keeps making maps; before, it lost frames |
| In the same run, 591 receivers `offline` | An aggregator counted as dead when its answer to a poll took 150 ms. Probably that answer queued behind megabytes of sums; the run had no trace | Any message proves an aggregator alive | Not measured by itself |
| 25% paused: 226 ms when the pause began | Ticks in flight kept waiting for receivers already declared lagging, so two timeouts ran in series | The tick window forgets them | With the next two rows: max 160, 170 and 223 ms over the whole phase |
| The same: 235 ms when it ended | A returning receiver answered once, was waited for again, and stalled on its radio's resends | 300 ms of probation, during which its answers count but are not awaited | In virtual time, no second timeout |
| The same: 1,139 ms in another run | 200 radios resent 500 measurements each, one system call per message, and so fell a second behind | Consecutive messages to one peer share a system call | See above |
| A 60-frame tick came back as 19 to 83 sums instead of 16 | Aggregators flushed after any 2 ms gap | The gap grows with the tick | 16 sums; no clear gain in drain rate (2.6 and 2.8 before, 2.1 and 2.9 after) |
| A restarted receiver contributed after 0.55 s | Its radio redialed every 0.5 s | Every 0.15 s | 0.25 s |
| 200 to 360 restarts together delayed maps by 1.3 to 2.4 s | Each parsed `cluster.toml` (37 ms) at full priority | The monitor parses it once | Region: 0.7 and 1.1 s. 360 restarts: 1.4 and 2.5 s, so no clear gain |
| After an outage, 203 more maps were `insufficient` with the fleet back | Radios that were catching up counted as absent, and the outage timer had expired | They count as slow | 29, in one run |

## The return of 200 receivers

The pause of 25% of the receivers missed 200 ms when they resumed: p99 223 and 274 ms in the two full
passes. The radios' resends were the suspect, but pacing them (together with unpinning receivers)
gave 194, 355 and 210 ms. With 16 aggregators rather than 8, among other differences, it gave 135,
125 and 193 ms. The next suspect is the aggregators' work for 400 reconnections, and the resumed
receivers' for 2 s of stale requests; neither has been profiled. With two iterations per frame
(`stopping-rule.md`) the row passed four times in four: p99 171, 87, 102 and 153 ms.

That was luck. Alternating runs later gave 424, 1,264 and 227 ms at 2f9e9a8, and 1,730, 379 and 224 ms
at 1d8bf0b, with 0.2 to 1.2 cores of steal; a full pass at 1d8bf0b gave 886 ms with 0.1. Four other runs
at 800, with 8 to 14 cores of steal, built a backlog before or at their first fault. A full pass at 200
receivers missed only the frozen aggregator (257 ms).

A trace of ticks, radios and receivers then showed **two faults behind one figure**.

- **At the pause**, the latest map took either about 145 or about 250 ms. The 200 signals straddle a
  tick, so a few receivers answer it and miss the next. That next tick waited 80 ms for the window. Then,
  the few being under 5%, their iteration went on as a hint, which restarted their timeout.
- **At the return**, each receiver spent about 20 ms of CPU on 200 stale requests and 500 resends, all
  for saved frames. Radio processes then used 4 ms per frame but waited 10 to 20 ms for a core, behind
  receivers that their own sends had woken, and fell up to a second behind.

Each row adds to the kept rows above it. Figures are the range of the latest map, in ms, over 4 to 8
pauses in one run, with up to a core of steal unless stated. The runs did not alternate.

| Change | At the pause | At the return |
|---|---|---|
| None | 141–261 | 181–341; 668–1,638 with 0.6 to 2.3 cores of steal |
| Receivers at niceness 19 (not kept) | 155–258 | 202–407, with punctual radios |
| Each radio process in its own scheduler group (not kept) | 155–254 | 239–396, with punctual radios |
| A stalled tick opens the window, and lagging receivers never postpone a flush. Late radios also sent eight frames per call (not kept) | 132–233 | 149–322 |
| A hint no longer restarts a timeout, and the express path leaves a long backlog; niceness 15 | 135–164 | 163–236; 146–281 with the eight frames per call |
| Diagnosis only: radios drop their backlog; niceness 15 | 136–177 | 86–161 |
| `Setup` names the saved frames, and saved requests are dropped unread; niceness 15 | 142–188 | 112–180 |
| The same at niceness 5 (kept), without steal | 113–141 | 53–62 |

In virtual time, with a 500 ms timeout, removing either the stall rule or the continued timeout takes
the latest map from 454 to 930 ms. Under imitated steal (45% of every core for one second in five),
`mixed` had a p99 of 105 and 89 ms at niceness 5, 121 and 291 at 15, and 100 and 148 with scheduler
groups, so priorities stayed as they were.

`Setup` waits for a current request, because a receiver that has just resumed knows only
old saved frames. Putting the saved end in each `Refusal` was the alternative. It was not built: by
the time that is current, the radio would have resent about half of its backlog.

Alternating runs of the unchanged `chaos --fault receivers,receivers` on an idle machine gave a p99 of
271, 160, 240, 151, 275 and 265 ms before (466c806), and 99, 91, 127, 105, 102 and 85 ms after
(de1618a). Without faults, p99 was the same within noise:

| Three alternating runs | Before | After |
|---|---|---|
| `mixed`, 60 s | 36, 35, 36 | 35, 40, 36 |
| `limit-20`, 30 s | 885, 65, 68 | 55, 60, 70 |
| `hopping`, 30 s | 421, 53, 47 | 36, 46, 55 |
| `surge`, 30 s | 509, 117, 90 | 79, 101, 85 |
| TLS, 30 s | 139, 83, 88 | 79, 82, 84 |
| 16 cores, 30 s | 173, 107, 125 | 121, 117, 136 |

The first 30 s runs of the old code had up to 3.9 cores of steal, and say nothing about the change.
Two full passes of `chaos` then met every limit, with 128 and 115 ms for this fault.
With TLS it still failed, with 1,010 ms; `tls-reconnection.md` continues from there.
`experiments/process_priorities.py` runs the other niceness values and the scheduler groups.

Every other miss below coincided with at least one core of steal. That is a
correlation: a burst of steal still takes the cluster seconds to work off, with ten cores idle.

## Wrong guesses

- Five kills a second first gave p50 85 ms and took 8 more cores, which suggested that restarts were
  costly. The same code gave p99 39 ms on a quieter machine.
- Host steal was the usual suspect, but the collapse under churn had 0.1 cores of it.
- Clearing the lagging set whenever a query was slow, meant for a fleet that returns from an outage,
  also cancelled every probation. It now happens only when too few receivers are left for a quorum.

## Runs that failed from lack of CPU

| Conditions | Result |
|---|---|
| 10 to 16 cores of host steal, on 26 cores | The backlog grew for a minute, to over 50 s. No map was wrong or `insufficient` |
| Each receiver pinned to one core, other jobs on six cores | Healthy p99 488 ms, 21% of maps complete. Unpinned, with 1.7 cores of steal: 146 ms and 100% |
| TLS, other jobs on six cores, up to 9 cores of steal | Every promise held, but 8 latency limits failed. The return of 200 paused receivers took 1.3 s without steal; they need 600 handshakes |

## Earlier passes, with three iterations per frame

Two passes of `spectrum-watch chaos` (A, and B with `--sample 100`), and C, a shorter run on a later
commit with `--fault receivers,servers,receivers,power-loss,receivers --sample 30`. Each had a
32-core AMD EPYC virtual machine to itself, without TLS. In A and B receivers were pinned to cores,
which they no longer are.

**Every promise held** over 83,619 frames: every map's scores were right, and all 6,950 sampled maps
equalled SOMP. **No run met every latency limit.** Figures are p99 in milliseconds unless stated,
and misses are bold. Brackets give the mean cores that the host stole, where at least one.

| Fault | Limit | A | B | C |
|---|---|---|---|---|
| None | 200 | 87 | **275** [1.6] | |
| A receiver paused 50 ms, ten times a second | 200 | 84 | 173 [3.2] | |
| Each other role paused 50 ms | 200 | 104 | 149 [2.2] | |
| 25% paused 5 s | 200 | **223** | **274** | 194, **355**, **210** |
| 5 killed per second | 200 | 109 | 114 | 70, 116, **1,266** [1.3] |
| An aggregator killed | 200 | **244** [1.0] | 74 | **1,176** [2.0] |
| An aggregator frozen | 200 | 132 | 125 | **216** [2.6] |
| Two holders killed | 200 | 82 | 60 | 172 [2.0] |
| Two holders frozen | 200 | 105 | 36 | **724** [3.5] |
| Coordinator killed; frozen; cut off out; in (maximum) | 500 | 122; 307; 267; 331 | 100; 260; 313; 299 | |
| The same, until under 200 ms again | 2 s | 0.30 s | 0.28 s | |
| 480 up; 479 up; 45% down; all back (maximum) | 6,000 | 458; 5,161 [1.2]; 335 [3.5]; 1,391 | 380; 5,142; 160; 2,450 | |
| A region lost and back; no false channel | None | 1,047 [2.0] | 707 [1.8] | |
| Three holders killed; frozen (drain rate) | 2 | 2.5 [1.3]; 3.0 | 2.6 [1.1]; 2.8 | |
| Every node killed (recovery); all acknowledged data used | 60 s | 5.8 s | 5.9 s | 5.2 s |
| Clock steps (maximum) | 1,000 | 581 [6.4] | 437 [3.0] | |
| A gateway killed, worse of two | 200 | 105 [1.6] | **267** [2.5] | |
| Subscribers stop reading | 200 | 122 [2.5] | 155 [1.0] | |
| A holder's damaged disk, worst of four | 200 | 150 [2.7] | 84 | |
| A receiver's start to contributing, worst of ten | 1 s | 0.22 s | 0.23 s [1.4] | |
| Pauses and churn | 150 | 90 | **175** [2.7] | |

`full-disk`, `bad-peers` and `random` passed in A and B. The restart figure is for a node that `up`
forks with its code loaded. Only the 25% pause misses without steal: its slow maps are those of the
0.3 s after 200 receivers reconnect together.
