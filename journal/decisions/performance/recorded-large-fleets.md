# The servers at 4,000 and 10,000 receivers, with recorded answers

**Problem.** The last run of 10,000 receivers, on 0.2.0, was seconds late. Separate machines are expensive, and one machine cannot run that
fleet in real time. Which role is the limit now that solvers exist?

**Method.** `benchmarks/server_cost.py` runs the real state machines of all aggregators, solvers, coordinators and holders in one process, in
virtual time. A step lasts for its measured CPU time. **These are no measurements of a real cluster:**

- Sockets, TLS, the decoding of answers, garbage collection and gateways are left out. Hops between servers take 0.2 ms.
- Receivers replay the true answers of the whole fleet to 16 frames of `mixed`, all of two iterations, after `field` delays. Solvers plan and
  verify, but ask the recorded queries. Each receiver probes the clock every 10 s, answers level requests, and reconnects once an hour.
- Runs last 1.5 to 2 virtual seconds, on four cores of a busy machine. Latency ends when a record is proposed.

Rejected without a trial: replaying a few hundred receivers many times, since equal noise breaks the null law and so changes the queries; and
slowing real time, since several periods are constants.

## Results

Cores of the busiest process, and its MB/s of input.

| Receivers; aggregators; solvers | Coordinator | Solver | Aggregator | Holder | Median; maximum, ms | Record, B |
|---|---|---|---|---|---|---|
| 800; 8; 6 | 0.27; 1 | 0.09; 4 | 0.20; 11 | 0.07 | 79; 80 | 308 |
| 4,000; 20; 6 | 0.34; 5 | 0.12; 10 | 0.24; 18 | 0.06 | 80; 84 | 676 |
| 10,000; 32; 6 | 0.48; 12 | 0.18; 20 | 0.31; 29 | 0.06 | 80; 92 | 1,738 |
| 10,000; 48; 6 | 0.52; 13 | 0.22; 28 | 0.25; 19 | 0.06 | 80; 98 | 1,940 |
| 10,000; 64; 6 | 0.58; 13 | 0.26; 36 | 0.21; 15 | 0.06 | 82; 94 | 2,143 |
| 10,000; 32; 2 | 0.46; 12 | 0.48; 56 | 0.32; 29 | 0.06 | 79; 93 | 1,587 |
| 10,000; 32; 6, the leader killed | 0.50; 13 | 0.23; 33 | 0.33; 30 | 0.05 | 81; 187 | 1,914 |
| 10,000; 32; 6, an aggregator killed: three runs | 0.45 to 0.76 | 0.21 | 0.34 | 0.06 | 79; 90, and 89; 111, and 115; 142 | 1,700 to 2,042 |

Participation was 98.9 to 99.4%. A record's size follows the number of receivers that it excludes.

**The goal of 0.6 core is probably missed by two roles once sockets count.** A real aggregator with 100 links took 0.46 core
(`benchmarks/aggregator_cost.py`, at the same time), against 0.20 here. That extrapolates to a whole core for 312 links, and 0.6 for 64
aggregators. But the leader is then at 0.58 without its sockets. It takes 1,300 steps a second, and its messages are mostly `Membership`
(2,500 a second with the standbys') and `ClockProbe` (1,000). Solvers and holders are no limit.

## What was fixed

| Hot spot at 10,000 | Before | After |
|---|---|---|
| One reconnection or new radio condition rebuilt the status of the whole fleet, in every coordinator. Longest step, three runs side by side | 42 to 54 ms | 7 to 8 ms |
| The same: the latest frame; the median; the leader's cores | 158 to 194 ms; 83, 86, 119 ms; 0.57 | 83 to 102 ms; 79, 80, 80 ms; 0.46 to 0.49 |
| Recording one aggregator's delays (at 100 links) | 91 µs (60) | 54 µs (41) |
| Comparing a new fleet's fingerprints, three alternating runs | 1.4 to 1.6 s | 0.8 to 1.4 s |

The first was invisible until the benchmark let receivers reconnect: a fleet that never changes has no such cost. Its commit message gives
a median of 120 ms before the fix. That came from runs that began too soon after the fleet's connection, and overstates the gain.

`iterate_bits` by searching the binary digits was 2 to 4 times faster for 100 or more of 10,000 bits, but up to twice as slow at 800. It was dropped.

## What remains

See [real servers](real-servers-large-fleets.md) for what became of these.

- **A coordinator learns a new fleet's matrices in one step of 0.9 to 1.7 s** (0.23 s at 4,000), because the comparison is quadratic. A leader
  loses its lease then. It happens when a coordinator starts, and when the fleet first connects; a known matrix costs nothing. The remedy is to compare
  a bounded number per step, and to withhold `Poll.membership_count` until then.
- **Some runs are slow throughout**, at 115 to 119 ms. In the one that was inspected, the fleet's round trip was 84 ms instead of 53, and nearly
  every frame was solved twice. The cause is unknown, as is that of one step of 100 ms in a run that lost an aggregator.
- Gateways, `status` and the dashboard were not measured at this size. The coordinators send each gateway 0.75 MB/s of status.
