# Deadlines

**Problem.** Every iteration waited for the slowest of 800 receivers, so each one paid for a TCP
retransmission somewhere.

**Choice.** Plan from most answers, ask everyone, and merge late votes into the earlier iteration.
Links are ordered, so only the last iteration needs a deadline. A deadline on every iteration, and
pushed first answers, were not built.

**Wrong guess: that credits could replace the tick window.** Credits bound a queue, but do not reduce
wake-ups, and on one machine CPU is the limit. The path verifier doubled the arithmetic, and the
compiled receiver loop was removed in the same round. Each row is one 10 or 12 s run of `mixed`: 800
receivers, TLS and emulated field links on one 32-core EPYC without AVX-512. Other commits landed
between rows, so no row isolates one change.

| Version | p99, ms | Idle CPU |
|---|---|---|
| v0.1.0 | 1,160 | 34% |
| Deadlines, 128 frames in flight | 9,405 | 13% |
| Limits on demoting aggregators, 64 frames | 5,683 | 16% |
| Fewer evaluations, 96 frames | 6,314; 8,309; 4,168 | 10 to 12% |
| The same with 20 ms ticks | 5,113 | 14% |
| The same with narrow queries too | 3,448 | 18% |
| Batching by queueing delay | 3,309 | 21% |

`pacing.md` continues from the last row.

Under general overload the first version demoted seven of eight aggregators and changed leader 60
times in 130 s, discarding the frames in flight each time.

**Where the time goes.** A receiver takes about 260 µs per frame at half a wake-up per frame: 70 in
queries, 35 in ingest, 25 in sending, and about 100 outside the state machine. Of the coordinator's
samples, planning takes 27%, verifying 15% and decoding and merging sums 24%. The first second, with no
hints, creates most of the backlog, and there is almost no spare capacity to drain it.
