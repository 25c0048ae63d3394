# One answering path, and what a receiver's frame costs

**Problem.** At 800 receivers they took 12 to 17 cores, and most when the machine was short of CPU. A profile of
48 overloaded receivers had 55% of its samples in the interpreter and under 20% in compiled code. A system call trace
showed why. The compiled loop gave up at an answer over 32 kB, at a partial TLS record, at 60 ms without a request, and
at a frame older than the 256 that it had borrowed. Overload causes all four. The state machine then parsed, queued
and answered the same tasks itself, and that second path was the only one that the simulator ran.

Figures are from an AMD EPYC that other jobs shared, on `field` links with TLS. They are single runs unless a range is given.
`mixed` on a small fleet settles at either about 2.4 or 3.2 iterations a frame, so only runs with equal counts compare.

## The design

The kernels own a ring of measurements and one task queue per aggregator, and nothing is lent back.

| Question | Choice | Why |
|---|---|---|
| Who decides that a measurement is admissible? | `Ingest` opens a window; the kernel appends to the ring, and `Ingest` stores the batch | Labels, conflicts and replacements are 450 lines that the usual frame never needs |
| How does the ring stay right? | It caches only valid, proven frames of the current matrix. Any other store evicts its frame | A miss only costs a lookup |
| How does the simulator reach the kernels? | The state machine encodes a decoded request again | One parser fills the queue. The `full` campaign costs about 35% more CPU (11 to 15 s for 8 seeds) |
| Unproven measurements and replaced matrices | The state machine calls the answer kernel on them | Rows with labels and matrices would serve only rare recoveries |
| A full queue | It drops its oldest tasks, of 2,048 | Credits and the frames in flight keep it far below that |
| `IMMINENT` while the radio is sending | Not sent, as in the earlier loop | For a live task an aggregator treats it like no answer |
| Levels | They read the same ring | They had 1,500 Python objects of their own |

Answers keep their order within a frame. Across frames, those in the ring now precede those that are read from disk.

## Results

| Change | Before | After |
|---|---|---|
| One path, 32 receivers at 3.1 iterations: the interpreter's share of samples | 28% | 17% |
| The same, ms of CPU a second, both clusters at once on separate cores | 21.1 | 19.4 |
| The same, 160 receivers at 2.4 and 2.5 iterations | 15.8 | 14.4 |
| The same, µs per backlog frame, three runs | 47 to 56 | 42 to 52 |
| With the faster answer kernels and the rows below: µs per backlog frame | | 29 to 35 |
| Likewise, ms a second at 160 receivers and 2.4 iterations, with timing probes | | 11.0 |
| Steady scores from the frames' 64 × 64 moments, and peaks only if needed: ms per diagnosis | 2.7 to 3.3 | 1.7 to 2.3 |
| That, no repeated commit at a late level request, and commits without calls per frame: ms a second in commits, two runs | 1.14 and 1.22 | 1.00 and 1.02 |
| `malloc_trim` once the matrix is stored, and the ring in untouched pages: private MB | 23.6 | 17.0 |

The backlog figure is one real process with TLS that reads 6,000 frames from its log, in requests of 64 tasks, with the
two queries per frame that a fleet of 800 gets.

| Tried or considered, and not kept | Result |
|---|---|
| Clearing OpenSSL's `SSL_MODE_RELEASE_BUFFERS`, on every second receiver | 14.08 against 14.20 ms a second: within the noise |
| Acknowledging at the next heartbeat instead of 25 ms after the write, likewise | 10.71 against 10.84. Not worth acknowledgements that are 0.4 s later |
| Skipping the window's search for stored frames by the highest stored frame | Unsafe: that frame is unknown when the log's last slot is damaged |

**Wrong guesses.** One path was expected to halve the cost. It removes the fall-back of deep overload, but a receiver that
keeps up gains under a tenth. It was also expected to save memory, and first cost 1 to 2 MB: NumPy's zeros came from the
heap, where they are written. Looking for that found 6 MB of freed heap. Releasing it raised page faults from 9 to 20 a second.

## Roofline

Milliseconds of CPU a second, at 100 frames and 42 wake-ups.

| Part | Floor | Basis | Measured |
|---|---|---|---|
| Arithmetic | 2.9 | The best backlog frame, whose matrix stays in the cache | About 4.5 |
| Wake-ups and sockets | 2.1 | 51 µs for a process that only echoes ([wake-up](receiver-wake-up.md), another CPU) | About 2.0 |
| TLS | 0.3 | 185 records at an assumed 1.5 µs | About 0.7 |
| Disk thread | 0.3 | One write and sync | 0.3 |
| Levels and diagnosis | 0.4 | Their warm arithmetic | 0.8 |
| Commits, heartbeats and the four exits from the loop | 0.1 | Checksums of 27 kB | 2.7 |
| Total | 6.1 | | 11.0 |

The first three measured values split the loop's 7.2 ms by a profile's shares. A receiver is at 1.8 times its floor. The largest gap
is the interpreter with cold caches: an exit costs 0.1 to 0.3 ms whatever it does, and a commit about 1 ms. Closing it needs
the commit, the levels and the heartbeats inside the loop, which would put the log's index and the labels in compiled code.
