# The tail of live frames: a cutoff, fewer repeated iterations, and results that outlast a leader

Figures are p50 / p90 / p99 in ms from `experiments/scheduling_variants.py`, for `mixed` on `field` links with TLS, after the first 4 s of a run.

## What the slowest frames were

The experiment now prints each second's median and the stages of the slowest episodes.

- **Steal.** One run of 60 s at 800 receivers had a median of 96 to 108 except for 22 s, in which the host took about five cores and the median was 150 to 240.
  The wrong guess had been that wide queries returned every 10 s.
- **Third iterations.** At 400 receivers, without steal, all eight slowest episodes were one. Each delays five later frames, so 2% of them set p99: 88 / 110 / 150.
- **The first second.** All 800 radios start in one frame. Each receiver's first measurement takes 1.8 ms in the interpreter, its first commit 3 ms, and its frames take a half more until there are hints.
  That is a backlog of 130 ms, which the spare cores clear in about a second. No pacing level, release time or query width changed that beyond the noise of single runs (251 to 1,025 ms).

## The cutoff

Participation is a mean, and retransmissions take only 0.9 of its 1.5 points. The rest can end slow frames without the cellular links.

| Option | Result |
|---|---|
| One deadline for all frames, steered by the mean participation | Not built. A gain that converges within a 20 s run lets one spike raise the deadline for seconds |
| A reserve in each solver's budget, for frames past the usual deadline (kept) | 400 receivers, alternating in one run: 88 / 107 / 145 against 99 / 125 / 162. That overstates it, since the reserve fills while the cutoff is off |
| The same at the 95th percentile instead of the 85th | 91 / 120 / 160 against 89 / 109 / 147, on other traffic |
| Usual frames may spend only three quarters of the mean while the reserve refills | With 300 receivers the reserve was always empty, and usual frames waited 25 ms longer. Removed |

**The gain is small:** 150 before and 147 after at 400 receivers, in separate runs. Each use costs 0.1, so the budget pays for about 3% of the frames, and hard frames come in bursts.
In the scripted fleet, a 50 ms stall of the slowest tenth delays a map to 84 ms instead of 107.

## Third iterations that were not needed

Under load, 18% of the frames took a third iteration. A log of the solver's decisions showed them planned from 197 of 300 answers: at the deadline, one aggregator's report was still on its way,
and a query that is planned for the whole fleet does not verify on two thirds of it. A later query is now replaced only from 95% of the answers, or when its wait ends.

An audit of the status had to have exactly the last search's contributors. On lossy links that cost another search, or a wait for a retransmission. The frame now keeps that search's contributors.
Over eight seeds of the simulator's small `co-sited` fleet, p99 fell from 144–321 ms to 95–200.

## One query width failed

[The preview](../fusion/preview.md) made a leaner plan safe, so the switch to narrow queries was deleted. At 800 receivers on one machine, `surge` then had a p99 of 1,468 ms and `co-sited` 4,514, at 1,953 and 2,910 B per frame.
The switch is back, from 12 ms of queueing. It holds for 0.5 s at first, so that the first second does not narrow the next ten.

## Results that outlast a leader

A frozen leader is replaced after about 200 ms. Its oldest unsaved frame was 130 ms old by then, and solving it again in a burst of 35 frames took another 165 to 210 ms. But the solvers had finished most of those during the election.
They now keep them for the next leader.

| Latest map at 800 receivers, ms | Killed | Frozen | Cut off outbound | Inbound |
|---|---|---|---|---|
| Before, three runs with 0.2 to 0.8 cores of steal | 315; 556; 329 | 532; 605; 488 | 462; 547; 516 | 564; 500; 562 |
| After, on a busy machine with a median of 153 to 185 | 283 | 345 | 365 | 682 |

A leader that hears nothing withdraws every route after 60 ms, so frames that need a further iteration do not finish. A lost server takes a third of the solvers with it, so it gains little.

## Idle cores beside a queue

At 800 receivers, seven to nine cores stay idle while tasks queue. If waking a halted virtual core were the cause, a spinning `SCHED_IDLE` task on each would help. It made the median 528 and 577 ms instead of 116 and 118.

## A leader that is cut off inbound

The guess above, that it withdraws its routes, is wrong: when all aggregators fall silent together, the timeout grows with them. A test of that passed without any change.
The leader instead loses its lease, cancels its attempts and withdraws its assignments, so the frames in flight stop about 100 ms before a successor starts them again. A frozen leader does neither.
Letting them finish needs aggregators that keep sending requests for a deposed leader, with a clock that nobody confirms. That was not built.
