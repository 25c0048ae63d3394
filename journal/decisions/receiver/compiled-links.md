# Compiled links, and who gets the cores

**Problem.** On an Intel Xeon with 32 virtual cores, 800 receivers on `field` links had p50/p99 of 319/839 ms,
although five cores were idle. Figures are single runs of 8 to 20 s, or 4 s phases that alternate within one run.
The host's speed varied by a fifth between runs.

## CPU

A receiver used 21.8 ms a second: 7.2 in arithmetic, 4.8 in the interpreter around it, 3.6 in the kernel, 1.5 in
OpenSSL and 3.8 in its timers. The first touch of each page after a sleep cost about 1 µs.

| Option | Result |
|---|---|
| The loop in compiled code, on the `SSL` object of Python's `ssl` (kept) | Receivers 17.5 to 15.2 cores |
| The same on pyOpenSSL | Not built. Its pointer is private too, and every link would have changed library |
| Kernel TLS | This kernel has no such module |
| Proposals from a bitmap (kept) | 39.0 to 36.2 µs a frame, warm |
| 512-bit vectors, by a function attribute | 39.0 to 36.8 µs, but llvmlite refuses the attribute without a bypass |
| Touching the 4-bit matrix first, in four orders | No gain: a cold scan takes 19 to 21 µs, and a warm one 6 to 8 |
| Huge pages, pinning or no garbage collection in an aggregator | No gain. Its profile is flat: system calls 24%, OpenSSL 18%, sums 17% |
| An aggregator's step every 3 ms instead of 1 | About 15% less CPU. It is now 2 ms, and a tick ends the wait |

The kept option reads a pointer from a private CPython structure. `get_handle` checks the two neighbouring
fields first, and the state machine serves the link if they differ.

## The kernel's scheduler

A trace showed one core running receivers for 170 ms while others idled, and two aggregators with the coordinator
on another. Our reading is that near 80% load a wake-up no longer searches for an idle core.

| Policy, at a request period of two | p99 of each phase, ms |
|---|---|
| Receivers at niceness 5 | 297, 362 |
| Receivers in `SCHED_IDLE` | 806 |
| All equal | 393, 198, 273, 407, 279 |
| Each aggregator in its own three cores | 305, 288, 291 |
| Servers on ten cores, and every node pinned | 186, 190, 200, 194, 177 |

Pinning won, but it fails beside other jobs (`scheduling.md`), and separate supervisors do not know of each other.
Fast links then got a longer period in turns, which made the bursts smaller: 165/281 over a whole run.

| Then, with receivers at the radios' priority | p99 of each phase, ms |
|---|---|
| All equal | 344, 204, 228 |
| Coordinator −15 | 258, 198, 212 |
| Also the other servers −5 | 169, 157, 171 |
| Also the other servers −10 (−8 is kept) | 158, 170, 149 |
| Coordinator −19, aggregators −17 | 194, 215, 170 |

`pacing.md` had rejected higher priorities. That trial left the receivers below the radios.
Turns for every link gave `lan` 113/248 against 136/327, and `field` 170/418 on a slower host; it was not kept.

## Start-up

The first second had maps of 400 to 900 ms. One skipped frame kept a receiver in the interpreter until its next
commit, and `replay` began while 3 s of earlier frames were still open. Without both, loopback's first maps take 110 ms.

## Exclusions that saved nothing

A co-sited replay that overloaded the machine lacked whole aggregators in a tenth of its maps, and matched SOMP over
the roster in 96%. **Wrong guesses:** silent aggregators, then overdue receivers in backlog frames. A log showed live
frames ending at their deadlines, and then waiting seconds behind an older frame. Now only the oldest frame excludes
anyone: 3 of 2,100 maps were incomplete, and all 200 sampled ones matched.

A rule from the wrong guesses stayed in for half an hour: a frame with an iteration longer than the budget waited for
everyone. Three runs with it had p99 of 387 to 896 ms, and it was removed; other work disturbed two of them, so its own
cost is unknown. Alternating the oldest-frame rule within one run showed no cost: p99 249 against 251 ms.
