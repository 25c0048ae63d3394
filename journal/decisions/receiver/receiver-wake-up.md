# The cost of a receiver's wake-up

At 800 receivers the baseline spent over 200 µs per receiver and frame, about half of it in the
interpreter with cold caches. All figures are single short runs on a machine shared with other
work, so they show direction only.

| Option | Result |
|---|---|
| Floor: sockets only; with decoding and the kernel | 51 µs; 129 µs, round trip 4.3 ms |
| Fewer Python calls | 206 µs, still congested |
| Huge pages for the Python heap (300 receivers) | 7.5 to 7.3 cores: no gain |
| Pinning, core groups, `SCHED_IDLE` | No consistent gain; `SCHED_IDLE` was worse |
| Group commit effectively off (diagnosis only) | Median round trip 24 to 8.5 ms |
| One tick in flight | Cores idle behind the slowest; the window is now two |
| A blocking Python loop over the two busy links | 180 µs |
| The compiled express path (kept) | 147 µs; p99 45 to 80 ms per second after a 349 ms first second |
| Then `Skip`, warm-up, preallocation and aggregator sleeps, together | First second 86 ms; whole runs p99 121 ms and 1.7 s |

The runs above one second were congestion at 75% load or more, often started by host steal;
`scheduling.md` continues from there. The last row's changes were never measured one by one.

| Later change | Result |
|---|---|
| Loading the TLS loop's compiled entry point before the fork | With TLS, 800 processes each loaded it at the first frame: p99 5.1 s, then 125 ms |
| Staying on the express path during a commit, and acknowledging after the next | General steps 1.8 to 1.3 ms per receiver and second; acknowledgements take up to 1 s |
| Simulated radios compute a frame 3 ms before its end, not during the tick | Measured only together with the faster fit and niceness 5: receivers 11.3 to 10.0 cores |
| Resends in bursts of 32 | See `overload.md` |

What remains of a receiver's 125 µs per frame, by `perf`: 39 in the kernel, 37 in compiled code, 9 in
`malloc`, and most of the rest in the interpreter and the disk thread twice a second. Scratch arrays
in the huge page and a group commit of 1 s would each save about 10; neither was built.
