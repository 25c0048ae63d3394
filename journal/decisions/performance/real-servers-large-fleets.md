# Real servers with the links of 10,000 receivers

**Problem.** [State machines in virtual time](recorded-large-fleets.md) showed a stall of 1 to 2 s in a starting coordinator, and left out
sockets, TLS, garbage collection and gateways. Goals: no process over 0.6 core and no step over 5 ms at 10,000, and a leader at 0.25 core at 800.

**Method.** `benchmarks/coordinator_cost.py` runs real coordinators, holders and gateways. One process plays the aggregators and solvers over TLS,
and returns recorded maps 75 ms after each frame's end, with 1% of the receivers late and an event count at every receiver.
`aggregator_cost.py` now takes any fleet size. **Neither has a real receiver.** They ran on four cores of a machine with a load of 20 to 45, for 6 s each.

## Results

Three alternating runs against 4d8a32d, with the data on tmpfs. The changes were measured together; the shares below are from profiles.

| | Before | After |
|---|---|---|
| 10,000 and 32 aggregators: the leader's cores | 0.69, 0.73, 0.65 | 0.54, 0.57, 0.64 |
| Its p99 step; its longest, ms | 6.9, 6.5, 4.8; 21, 22, 16 | 3.5, 3.8, 4.4; 10, 9, 10 |
| A standby's longest step while it learns the fleet, ms | 176 to 596 | 20 to 37 |
| A gateway's cores; its p99 step, ms | 0.24, 0.23, 0.20; 13, 11, 9 | 0.13, 0.13, 0.14; 3, 3, 3 |
| Latency with the fixed 75 ms: p50; p99 | 87, 88, 84; 146, 133, 112 | 81, 82, 84; 143, 107, 139 |
| An aggregator with 313 receivers: cores; longest step, ms | 0.79, 0.82, 0.79; 24, 18, 18 | 0.81, 0.77, 0.63; 15, 16, 8 |
| 800: the leader's cores | 0.32, 0.35, 0.32 | 0.32, 0.30, 0.33 |

**The steady costs at 800 did not fall, nor did an aggregator's.** The p99 latency at 10,000 did not either: the four cores were over 80% busy, and its cause was not found.
In single runs, the latest map around a leader's failure was 205 ms (killed) and 309 ms (frozen) at 4,000, and 473 ms (frozen) at 10,000.

## What changed

| Cause | Change |
|---|---|
| All reports were applied in one step | 64 per step (`pending_changes.py`). `Poll.membership_count` covers only applied ones, so no receiver is asked before its matrix is compared |
| 50 million comparisons in NumPy: 0.8 to 1.4 s | A kernel: 0.25 s. Hashing by bands was rejected without a trial, since it would miss pairs near the threshold |
| Each status had four tables of 10,000 entries | Pages of 1,024 take turns. Deltas would need state per link, and round trips change all the time anyway |
| 1,000 clock probes and 1,300 memberships a second each ran a whole step | They await the next deadline. Batching probes with polls would loosen the receivers' time bounds by 25 ms |
| Ranges bit by bit (7% of the leader), counting late receivers (5%), storing delays (6%) | Binary digits (4.5%), ranges (1.3%), a kernel (under 1.2%) |
| Collections of the *youngest* generation took 10 to 25 ms | A cache held 256 sets of 100 ranges. Tuples that replace freed ones trigger no collection, so they piled up. It now holds 16 |
| A new leader decoded a whole block to find one record: 44 ms | It decodes the headers |
| `/v1/status` rebuilt all sites three times (45 ms, now 15); `/v1/fleet` and `/metrics` ran in one piece | A cache; batches of 512 |
| An aggregator's 312 heartbeats took one step of 6 ms, and each lost link sorted all clocks | 32 per step; one report per step |
| `init --tls` flushed 40,000 times in turn: about 50 s | 32 threads: 24 to 27 s |

An aggregator with 100 links spends 19 of its 45 hundredths of a core in sends, receives and the sum kernel, and 42 of 74 with 313. The rest is spread
over 500 to 750 steps a second, and no function has over 5. So the default changed instead: with 48 aggregators, each took 0.61 core with a longest step of 5 ms, and the leader 0.64.

**Wrong guesses.** The "runs that are slow throughout" (now 109 to 151 ms) were the benchmark's fault: it held a whole request until its newest frame ended, which pacing
took for queueing. A receiver holds only that task. With that modelled, medians were 81 to 84 ms. Rebuilding a page's counters for each status
made that step 5 ms instead of 3.5 at 800, so they are kept per receiver again.

## What remains

- At 10,000, the leader's status, level summaries and quiet levels take steps of 7 to 10 ms. Appending a backlog at once took up to 105 ms.
- Holders compact a block in 10 to 20 ms, in turns. A gateway's full collection takes 10 to 25 ms, every 4 s.
- A gateway parses a changed `cluster.toml` on its event loop, for 0.4 to 0.6 s. `provision` takes 6 s.
- Sends are 30% of the leader at 800, and a quarter of them are `Commit`. Sending that with the next `Append` would move the holders' pushes onto the commit's path; it was not tried.
- Solvers were not measured with sockets, nor a fleet's reconnection under load.
