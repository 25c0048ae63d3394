# When a solver is replaced

The first pool of solvers had one rule: an unfinished frame needs an attempt at a usable solver. An engineer who had not written it
added the simulator's `solver` and `overload` modes. 4 of the first 40 `solver` seeds failed, and reading the code found more.

| Fault | What happened | Cause | Rule now |
|---|---|---|---|
| The leader hears no aggregator | 17 frames closed as `insufficient` | The silence timeout grows with the median peer's delay, so nobody is silent when everybody is | Outage time counts only while answers could arrive |
| Two of three solvers fail | A map took 848 ms; a frame closed | The median peer was a failed one | The timeout is at most 1.2 B while any peer is prompt |
| All solvers pause, and then one fails | Maps took 588 and 673 ms | The remembered delay decayed for seconds | The same |
| Most solvers lose every aggregator | By reading: no maps, beside a healthy solver | An aggregator that most solvers lacked was bypassed | The solvers that hear the most decide |
| Two solvers each lose another aggregator | By reading: neither has a quorum | Equal counts made both usable | Usable solvers hear the same ones |
| A solver resumes after a pause | By reading: it reports its aggregators as silent | It answered the poll before it read their sums | It answers after all input |
| Half of the needed CPU | 164, 158, 118 and 93 maps per 2.5 s | See below | A backlog is repeated only after 4 B |

## Repeated attempts under overload

A starved solver was silent for a moment, so its whole backlog went to the others, which then starved. Seed 3, per second of virtual time:

| Rule | Attempts for 100 frames | Frames solved |
|---|---|---|
| Repeat everything at once | 150 to 226 | 32 to 69 |
| Defer only the frames that are over 4 B late | 122 to 226 | 28 to 78 |
| Defer all of a solver's frames if one is | 100 | 75 to 80 |

The second row was a wrong guess: the 80 youngest frames are as many as a solver finishes in seconds, and they wait behind the late ones anyway.

Adding the solvers' poll delay to the window's signal changed nothing at half of the CPU (78 to 97 solved, against 80 to 98), and
was no steadier at a quarter (7 to 45, against 2 to 39). It was not kept.

**The price.** A solver that fails during a backlog costs 800 ms more. If only one solver hears an aggregator, it gets every frame.

## A doubled sum rarely shows in a map

The mutant that merges overlapping sums passed every seed in which receivers moved. The overlap happened, but a doubled sum failed
verification, and the next iteration was clean. So `checkers/sums.py` compares every sum that a solver evaluates with the answers on the wire,
and catches the mutant on the first seed.

## The model of shared cores

Without preemption, one long step of a starved process held a core for 400 ms, and receivers moved. With time slices of 3 ms, they stayed on that seed.
