# A busy leader is not a failed leader

**Problem.** Four monitors (stalls, contention, round trips, backlog) and an ordered list of exceptions decided when a standby
takes over. Each had been added for one [bug](../scheduling/slow-leader.md), and a leader's own pauses lengthened its lease.

**Options.** Every coordinator's probes were traced with 48 receivers confined to one core, before solvers existed.

| Figure under overload | Leader | Idle standbys | Verdict |
|---|---|---|---|
| Wall time of a probe, raised priority | Up to 97 ms, sustained | Peaks of 10 to 30 ms | Rejected: a throttled leader has only 50 ms |
| The same without a raised priority | Up to 228 ms | Peaks mostly of 19 to 48 ms | |
| Share of the time in the run queue | 0.5 to 0.9 | 0.1 to 0.45 | Rejected: it grows with the work |
| Runnable time per CPU time | 4, or 5 to 8 without priority | 4 to 5, or 7 to 12 | Kept |

The first guess was that wall time alone would do, without `/proc/self/schedstat`. The first row refutes it. Ignoring CPU waits
altogether would keep a leader that busy loops starve beside idle standbys. So one monitor yields two figures that leave out the
coordinator's own work, and one function compares them. The source shrank by 226 lines.

**What failed.** One interval length could not both replace a throttled leader in 0.5 s and ignore 0.7 s of network delay. A delay now
counts if every probe has it, and a pause if every interval has one. A timeout that followed the worst slowdown, also over three probes, gave failovers of
444 to 489 ms against 299 to 374 (one run each); it now follows the last 12 probes.

**Result.** Real processes on four cores of a host with a load average of 60 to 90. Both versions have solvers.

| `chaos` | Before | After |
|---|---|---|
| `overload`, 48 receivers on one core, with and without a raised priority: elections | 0; 0 | 0; 0 |
| `coordinator`, 32 receivers: the latest map of each run, ms | 294; 499 | 303; 378; 283; and 503 beside a test run |
| `slow-nodes`, the active coordinator: p99, ms | Not run | 170 |

The 378 ms run, like the 503 ms one, also took over 2 s to return under 200 ms. Before solvers existed, and with a busier host, the first version of this
monitor once had 814 ms. The simulator's `log` campaign passed 600 seeds. A starved leader was tested only in the simulator.

**Cost.** The round trip to the aggregators and the backlog are no longer measured. A leader that is suspended for over T is replaced each time, even if every leader is.
Eight suspensions of 0.25 s cause 5 to 8 terms instead of at most 3, but no gap in the log is longer than a suspension and a normal gap.
A standby whose slowdown is higher by 3 does not replace a distant leader.

**A third figure.** With the delay alone, a leader with pauses of 60 ms in every 100 kept leading beside standbys only 15 ms from the holders
(5 of 5 seeds; at 10 ms it was replaced), because their round trip counted twice against its pauses. The pauses are now also compared by themselves.
It is replaced at 15, 30 and 60 ms, and stays at 200 ms. This was tested in the simulator.
