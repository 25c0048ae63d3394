# The cost of a receiver's wake-up

At 800 receivers the baseline spent over 200 µs per receiver and frame, about half of it in the
interpreter with cold caches. All figures are single short runs on a machine shared with other
work, so they show direction only. No alternating comparison with the baseline has been made.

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

Open: every run above one second coincided with 2 or more cores stolen by the host or with other
load, but the cause is not isolated. The last row's changes have not been measured one by one.
