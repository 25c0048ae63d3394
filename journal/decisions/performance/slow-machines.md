# Why 4,000 receivers were late and incomplete

## Questions, written before each cluster was started

1. **4,000 receivers, about 490 cores, of which 410 are used.** [The last runs](fleets-on-selected-machines.md) had a second round of 119 ms and 93 to 96% participation, and recorded neither the pacing level nor R.
   In virtual time, slow aggregators alone reproduce neither, and stalling machines reproduce both. One machine cannot run 4,000 real receivers, so it cannot tell which of the two is real.
   Are 40 aggregators faster than 20 on the same machines? Do the suspects share an aggregator or a site's machine? Does a fixed pacing level, or another quantile for R, do better than the defaults?
2. **The same size again, with lagging aggregators vacated.** The first cluster showed that the missing receivers share a few aggregators, and virtual time predicts that vacating those restores 98%.
   Does it with real receivers, switched on and off in one cluster? Which of 20 and 40 aggregators is then better? When the leader's server silently loses power under `surge`, is no map later than 500 ms, and do all recorders pass?

The two clusters took 325 core-hours. [The manual](../../../docs/separate-machines.md) has the second one's figures, on commit d178bd9. Sites had 57 to 77 receivers each.
10,000 receivers were not run again: the machines' steal would have decided the result, and it needed 150 further core-hours.

## The cause

R is the 99th percentile of the round trips of the receivers that are not suspect. Once over 1% of a fleet is behind stalling machines, R rises to just under the suspects' limit, which is twice a quorum's delay.
Every aggregator has some such receiver, so the second round lasts R. Too many are missing for the participation budget, so the frame then waits on toward 1.5 R. Those beyond the limit are suspect, and no budget counts them.
So one tail causes both the latency and the lost participation.

`experiments.slow_machines` runs the servers in virtual time with recorded answers of 4,000 receivers. Steps take 2.5 or 3 times their CPU time, and a stalling machine stops for half or more of every 100 ms.
Each row is one run on a busy host. Latency ends at the proposal.

| Conditions | Aggregators | p50; p99, ms | Participation, % | R, ms | Suspects, % |
|---|---|---|---|---|---|
| Slow servers | 20 | 87; 97 | 98.8 | 50 | 0 |
| And 10 ms of queueing at receivers | 20, then 40 | 134; 143, then 135; 143 | 98.8 | 72, then 71 | 0.1 |
| And three sites and one aggregator stall | 20 | 179; 351 | 97.3 | 100 | 1.9 |
| 5 ms of queueing, and two aggregators stall | 20 | 144; 199 | 91.2 | 83 | 7.1 |
| The same, vacating them | 20 | 110; 173 | 97.9 | 65 | 0.8 |
| 5 ms of queueing, and four aggregators stall | 40 | 172; 205 | 95.4 | 92 | 5.5 |
| The same, vacating them | 40 | 112; 154 | 98.1 | 66 | 0.8 |

In the first real cluster, with 20 aggregators, three had 2.6 to 3.2 of the 3.5 to 4.3 missing percent. Two of them lost 32 to 60% to steal, and the third was saturated.
Their receivers stayed, because a link moves only after it has been three times too slow without a break, and is suspect from twice.

## Vacating lagging aggregators (kept)

The leader averages each aggregator's median delay, and moves the receivers of the worst ones to their backups. The existing backoff limits the returns. Runs of 14 s alternated within one cluster:

| Aggregators | Vacating | p50, ms | p99, ms | Participation, % |
|---|---|---|---|---|
| 20 | On | 185, 198, 200 | 296, 321, 329 | 96.0, 96.8, 96.2 |
| 20 | Off | 182, 227, 218 | 316, 448, 348 | 96.6, 95.3, 96.3 |
| 40 | On | 196, 201, 189 | 284, 296, 304 | 95.8, 95.7, 95.8 |
| 40 | Off | 201, 201, 191 | 304, 273, 327 | 95.5, 95.0, 96.1 |

**The real gain is small, and within the runs' spread.** The worst aggregator's missing answers fell from 0.35 to 1.33% of the fleet to 0.16 to 0.40%. But in this cluster the sites' machines stalled most, and a site has no backup.
A vacated aggregator also stays so for up to 8 s of the next run, which blurs the rows. A minority of aggregators at a distant site can look lagging too, and is then left and tried in turns. That was not measured.

Waiting longer for suspects was rejected without a trial. It would buy participation with latency, and let throttled receivers set the pace again.

## Wrong guesses

- **That pacing doubled the second round.** The median level was 1.0 to 1.1. With 40 aggregators in the first cluster, two runs each had medians of 237 and 267 ms by default, 255 and 260 at a fixed level of 1,
  and 260 and 242 with the 97th percentile for R (`experiments.fleet_variants`). Its median aggregator lost 13 to 19%. With 20 aggregators it had 250 and 261 ms, while my script crashed the leaders' machines.
- **That 100 receivers per aggregator would be much better.** The mean aggregator fell only from 0.67 to 0.54 core, and the busiest solver rose from 0.43 to 0.67. So `init` keeps 200.
  A profile with 100 links had 37% in the compiled sends and receives and 12% in the sums, and nothing else worth changing.

0.2.0's median of 150 ms was not run on these machines, so a regression since then is still not excluded.

## The leader and the solvers at 10,000 receivers

With 100 aggregators and recorded answers, the leader receives 13 to 16 MB/s. In a run with 13, `Solved` had 9.2, since it carries 8 bytes of level per receiver, and `Membership` had 2.7.
An improved result repeats `Solved`, which probably explains the real fleet's 18. But applying results was 3% of its time. Sends were 33%: mostly 4,000 polls a second, and 33 MB/s of views with a full bitmap per aggregator.

| Change, each alone | Before | After |
|---|---|---|
| The poll period grows with the aggregators. The real leader's cores, alternating | 0.79, 0.81, 0.79 | 0.57, 0.67, 0.61 |
| The same: a standby's cores; the median latency, ms | 0.20; 99, 122, 108 | 0.12; 87, 93, 88 |
| A solver joins the routes before it subtracts them: one call | 84 µs | 13 µs |
| The same: a solver's cores, side by side | 0.40, 0.47 | 0.41, 0.49 |

So the second change gains nothing measurable, although a profile gave that function 16%. The first finds a silent aggregator or solver up to 50 ms later.
A solver's input, 48 MB/s, is 3.6 sums per aggregator and frame. Smaller views or stacked aggregators need a new protocol version, and were not tried.

In virtual time, 800 receivers had a median of 82 ms before this work and 83 ms after it. Fleets of eight aggregators neither vacate one nor poll less often.

## What remains

- **The leader can be replaced as the radios start.** It happened in one of six real starts, and in virtual time at 10,000. The likely cause is that the leader applies 64 reports per step between its other work, and so sees a quorum of radios 0.2 to 0.5 s after the standbys do.
  512 per step left 0.4 s, with longer steps. Counting a leader with unapplied reports as eligible would let one with resetting links stay. Neither was kept.
- **The leader's power loss took 1,099 ms,** against 670 ms on 0.9.0 with 20 aggregators and two recorders. Maps were over 500 ms for under 3 s. The slowest spent 278 ms in the election and 443 ms behind earlier frames.
  Whether the longer poll period, the 53 recorders or the steal caused the difference is unknown.
- **That check failed.** All recorders read the log through one gateway at once, in pages of 1,000 maps, and exceeded the client's timeout of 5 s. Then the drain of 45 s ended. A rehearsal with 48 receivers and three recorders had passed.
  Nine of the 26 finished recorders had 6,772 of 11.9 million measurements refused, and they do not keep the reasons.
- **The second attempt, with six recorders, was my mistake.** The 27 unfinished recorders of the first were evidently still computing: their machines were at 100%. Before the fault, the median was 0.7 s and participation 84%.
  After it, the first new leader announced a lease of 1.4 s and was replaced 4 s later, and latency reached 24 s. The recorders were still waiting when the cluster stopped.
  So a failover of an overloaded fleet of this size builds a backlog that it may not drain. That was not investigated.
