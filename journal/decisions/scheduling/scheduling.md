# Scheduling 800 receivers on 32 cores

**Problem.** `mixed` met its target, but TLS and `surge` collapsed while 8 to 10 cores were idle. A
tick wakes every receiver within a millisecond, and the kernel left them queued on too few cores. The
virtual machines used here are configured to pack tasks, which probably makes this worse than usual.

Figures are p99 in ms from single 6 to 8 s runs on an otherwise idle machine, without host steal
unless stated. Several figures in a cell are separate runs. Differences under about 30% are noise.

## Placement

16 aggregators, two ticks in flight, receivers at niceness 10 unless stated.

| Option | `mixed` | TLS | `surge` |
|---|---|---|---|
| The kernel places them | 126 (steal), 59 | 179, 160 | 790, 3,893 |
| The same at niceness 0; at 19 | 47; 59 | 130; 149 | 482; 986 |
| Groups of 4 cores; of 2 | 50; 64 | 116; 134 | 369; 347 |
| One core each | 66 | 119 | 181 |
| One core each, aggregators and radios pinned too | 54, 47 | 107, 200 | 171, 187 |
| Two cores reserved for the other roles | 57 | 436 | 349 |

That looked decisive, and pinning was in the product for an hour. It then failed beside other
programs: with six cores kept busy, p99 was 488 ms and 21% of maps had every receiver, against 146 ms
and 100% unpinned. Two refinements followed: unpinning contended cores, and pinning only above 63%
load. Meanwhile the load itself had fallen (8 aggregators, a faster fit, the window below), and twelve
alternating pairs showed that nothing was left to gain:

| | `limit-20` | TLS | `surge` |
|---|---|---|---|
| Pinned under load | 113, 76, 76 | 109, 102, 96 | 317, 175, 162, 156, 152, 125 |
| The kernel places them (kept) | 91, 73, 72 | 89, 96, 95 | 306, 193, 157, 152, 142, 144 |

So pinning only helped a machine that was past its capacity, and it was removed.
`experiments/pinned_receivers.py` runs the plain form.

Niceness 5 is a compromise. At 0, radios and aggregators fall behind in a surge (290 against 187 at
10); at 10, two busy programs cost more on `mixed` (77 against 60 at 0).

## Ticks in flight

With two ticks in flight and busy cores, each waits behind the other, so an iteration takes two
service times. One in flight idles cores behind the slowest. The kept rule is in between: a tick may
follow when most receivers have answered the last one, and nearly all the one before. Pinned:

| Rule | Aggregators | `mixed` | TLS | `surge` |
|---|---|---|---|---|
| Two in flight | 8 | 59, 56 | 112, 110 | 128, 139 |
| Two in flight | 16 | 54, 54 | 126, 113 | 159, 202 |
| After 90% | 8 | 44 | 90 | 123 |
| After 90% | 16 | 49 | 96 | 116 |
| After 90% | 12 | 79, 67 | 132, 133 | 355, 242 |
| After 75% (before the faster fit) | 8 | 70 | 456 | 613 |

The last two rows were a surprise. Both let an iteration end without a whole aggregator. Votes from
other contributors than the final ones rule out fewer channels, so frames took more iterations (4.6
instead of 3.0 with TLS), which added load. The share is therefore 95%.

## Host steal

No option helps when the host takes cores. With 6 to 12 cores stolen, every variant had a p99 of 0.7
to 4 s; with about 2, `mixed` had 90 to 110 ms. Final figures list the steal beside each run.

Steal was later imitated with real-time processes that took 40% of four cores in bursts of about 4 ms,
under 100 receivers with TLS. The guess was a feedback loop: starved radios fall behind, and a receiver
that waits for its radio leaves the express path. The loop exists (0.43 answers per frame for 0.29
requests), but removing it only halves a backlog that is there anyway. Single 8 s runs, on a busy machine:

| Variant | p50 | p99 |
|---|---|---|
| Unchanged | 943 | 1,781 |
| The express path waits 25 ms for the radio, not 4, and TLS backlogs are read whole | 934 | 1,828 |
| Receivers at niceness 15 | 599 | 1,116 |
| The second row, with niceness 15; with 19 | 637; 455 | 978; 840 |
| The second row, with 17 radios per process, not 50 | 450 | 878 |

With 300 receivers on six cores, no variant was better than another. In a backlog, `perf` shows why
larger ticks do not help: about 60 µs per frame go to the simulated radio and 50 µs to ingest, commits
and heartbeats, however few ticks there are. Niceness and the radios stayed as they were.
