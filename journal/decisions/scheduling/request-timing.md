# When links get requests, and when an iteration ends

**Problem.** With solvers in place, 400 receivers had a p50 of 120 ms on an idle machine, where the links need about 80.

`experiments/scheduling_variants.py` switches one running cluster between variants every 4 s, so each row of a group shares its host and its traffic. A row has 680 frames,
so its p99 is its seventh slowest. Figures are p50 / p90 / p99 in ms, for `mixed` on `field` links with TLS, and without steal unless stated.

## The level

A level is the number of ticks that most links skip.

| Receivers | Level 0 | Level 1 | Level 2 | The controller of that run |
|---|---|---|---|---|
| 400, first planner | | 96 / 109 / 151 | 119 / 132 / 182 | 120 / 154 / 187, from 6 ms of peak queueing |
| 400 | 89 / 125 / 262 | 103 / 145 / 169 | | 89 / 121 / 149, from 8 ms in three polls |
| 800, one core of steal | 183 / 235 / 265 | 148 / 784 / 939 | 258 / 669 / 813 | 128 / 166 / 189 |
| 800 | | 106 / 121 / 141 | 123 / 135 / 168 | 127 / 153 / 170, at a mean level of 0.7 |

Jitter, the answers' size and the aggregator's batching alone give 4 to 5 ms of "queueing", so the old threshold of 6 ms, applied to peaks, held an idle machine at level 2.

**Wrong guess: that the controller would find level 1 at 800.** Each aggregator that tries level 0 adds little load, so they creep up to the threshold together, and stay where queueing
costs more than the skipped tick saved. At level 1, 400 and 800 receivers show the same queueing, so nothing measured there predicts level 0. Fleets over 500 therefore never use it.
That limit comes from one machine; with dedicated sites, level 0 may pay at any size.

On loopback no link has slack, so level 1 first skipped nothing: 44 / 59 / 75 with 99.6% participation, against 46 / 52 / 61 with 100% at every second tick. Level 1 now skips a tick on all but the slow links.

## The phase, and the host's scheduler

At level 1, with 800 receivers:

| Variant | Its run's control | Result |
|---|---|---|
| Ticks 3 ms earlier (kept) | 103 / 117 / 154 | 99 / 109 / 126 |
| Ticks 3 ms later | The same | 105 / 120 / 154 |
| Aggregators spread over 8 ms (kept) | 106 / 121 / 141 | 104 / 111 / 121 |
| Receivers in `SCHED_OTHER`; `SCHED_IDLE` | 102 / 112 / 130; 103 / 117 / 154 | 105 / 116 / 132; 100 / 111 / 152 |
| Each receiver confined to four cores; to one | 102 / 112 / 130 | 104 / 114 / 131; 108 / 122 / 150 |

Reno in place of BBR gave 217 / 353 / 475 against 147 / 224 / 321 with 100 receivers, on other seeds and a busy machine. That proves little, so no option is set.

## The short wait

The old rule ended a frame early only if at most 1.5% were missing and the map's own change probability was under 3%. Retransmissions alone delay about 0.9% at any time, so by chance 5 to 8% of the frames
waited for them, and delayed the frames behind.

| Rule | Participation | Result |
|---|---|---|
| At most 2.5% missing | 98.4% | Under the required 98.5% |
| A token bucket with a mean of 1.3% (kept) | 98.7% | The same latency |
| The same, from 30 ms after the frame's end | 99.6% on loopback | Broke "99% of maps have every receiver" on fast links, so it starts at 80 ms |

The mismatch budget alone now decides whether a close map waits.

## Narrow queries

`surge` at 800 overloads one machine. At level 3, wide queries gave 909 / 1,344 / 1,493 and narrow ones 391 / 586 / 642. They had been used only from level 4.

They also win on `mixed` when the machine is at its limit, although 1.3% of the frames then take a third iteration. One run on a slower host:

| Variant | p50 / p90 / p99 | Idle cores |
|---|---|---|
| Wide, with the level following the queue | 132 / 165 / 218 | 7.4 |
| The same, with aggregators stepping every 1 ms instead of 2 (kept) | 123 / 147 / 171 | 7.8 |
| Narrow together with level 2 | 125 / 153 / 204 | 7.5 |
| Narrow at level 1 (kept) | 104 / 120 / 168 | 9.2 |

So a large fleet narrows its queries first, and keeps them narrow for 10 s. On a faster host wide queries had a p99 of 121 to 154 ms, which that fleet gives up only once answers queue.

## The first second

It had been every run's tail, at 400 to 600 ms. Three causes: receivers answered an idle radio's tasks in Python, which overloaded the machine before the first frame; pacing then took 3 s to fall;
and each receiver resolved about 35 held tasks, one at a time, at its first measurement (1.8 ms, now 0.6).
