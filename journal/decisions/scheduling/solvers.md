# A pool of solvers, and one rule for each decision

**Problem.** The active coordinator planned, merged and verified every frame, and took a whole core at 800 receivers on `mixed`. Hard traffic, backlogs and large
fleets were limited by that one process. Its scheduling had seven deadline formulas, ten sets of late receivers and five causes of demotion, and they interfered under overload.
On the machine of this entry, the last such version had a p50 of 128 ms and a p99 of 340 ms on `field` links (one run of 20 s).

## What was built

| Decision | Choice | Rejected |
|---|---|---|
| Who names a task's receivers | The solver, for each aggregator, from the coordinator's view | The aggregator, from its own assignment. A view and an assignment travel on different links, so a move could ask a receiver twice or never |
| A receiver that moves | Its pending tasks are asked again on the new route | Restarting the frame, as before. That needed rules for flapping aggregators, and left 12% of the fleet out of several maps |
| Who gives up on a frame | The coordinator, from the solver's `NoQuorum` reports | The solver. Outage timers span frames, and so span solvers |
| Failure of a solver | A job needs an attempt at a usable solver, and the first result wins | Timers per frame, which cannot tell a hard frame from a slow solver |
| Late receivers | One measured delay per link, compared with each wait's limit | Sets that a missed deadline enters. A backlog and a live frame need different limits, which had made ten sets |
| A backlog's stragglers | A fixed wait of 4 B, hidden by the window | The wait budget. 512 frames in flight hide 0.8 s at six times real time |
| Returning to the primary link | After probes | Blind trials. Each costs that receiver about 0.2 s of maps |
| A fleet-wide limit on moves | None. The limit is relative to the median aggregator, and each receiver has a backoff | A token bucket |

Sums no longer share a link with health reports. So a new matrix could have entered a sum before the leader knew it, and a duplicate would have counted twice. An aggregator now
returns such a receiver's tasks until a poll confirms the report.

Of 145 scripted scenarios of the old scheduler, 136 passed unchanged on the first run, apart from imports and message names, and so did the simulator's tests.
Eight pinned a deleted mechanism or needed the solvers' links in a stall, and one expected failure passed. A tester (a model) then found six faults, the worst being `insufficient` frames from a
leader that heard no aggregator, and a whole backlog repeated whenever a solver was briefly silent.

**The code did not shrink.** The coordinator, the solver and the aggregator have about 5,250 lines, against 4,677. The new role's messages, routes and failover cost more than the deleted rules.
The recovery window also remains beside the main one, because only its probing tells a throttled fleet from a congested one.

## Where the solver runs

`experiments/solver_placement.py`; 800 receivers on `field` links, consecutive single runs of 15 s with one seed, on a machine near its limit.

| Placement | p50; p99, ms | Coordinators' cores | Solvers' cores |
|---|---|---|---|
| Six processes (kept) | 125; 235 | 0.72 | 1.15 |
| One process | 150; 354 | 0.69 | 0.74 |
| One solver inside the coordinator's loop | 178; 369 | 1.11 | |
| Six threads in one process, with kernels that release the GIL | 13,736; 25,496 | | |

Threads did not keep pace: each of a frame's many short kernels and system calls gives up the GIL, and probably waits long to regain it on a busy machine. With 40 receivers all four were equal.

## Not built

**Datagrams or a second path.** The last iteration's stragglers take about 10 ms after its quorum, and that is the cellular round trip, not a retransmission: the deadline already excludes those.
A second path would raise participation from 98.7% to about 99.7%, for 10% more wake-ups on a machine that has none to spare.

**Revising the second query.** Planning from half of the answers and again from 88% saves 10 ms of the median, but 5 to 7% of the frames keep today's timing, so p99 would not move.
