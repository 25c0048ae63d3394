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

## Still failing

The pause of 25% of the receivers misses 200 ms when they resume: p99 223 and 274 ms in the two full
passes. The radios' resends were the suspect, but pacing them (together with unpinning receivers)
gave 194, 355 and 210 ms. With 16 aggregators rather than 8, among other differences, it gave 135,
125 and 193 ms. The next suspect is the aggregators' work for 400 reconnections, and the resumed
receivers' for 2 s of stale requests; neither has been profiled.

Every other miss in `docs/guarantees.md` coincided with at least one core of steal. That is a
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
