# 800 to 10,000 receivers on machines selected by their steal

Both [earlier clusters](solvers-on-separate-machines.md) measured their hosts: a few machines lost 30 to 60% of their time for minutes, and the rest little.
So these clusters start about half as many machines again as they need, measure each one's steal under a light load, and use the quietest.

## Questions, written before each cluster was started

1. **800 receivers, 198 cores, of which 120 are used.** On one 32-core machine, the fleet and its emulated links take 25 cores from the servers. With quiet machines, and one for each aggregator,
   is p99 under 100 ms on `mixed` with 98.5% participation, and what is it on `co-sited`, `surge` and `dense`? When the leader's server silently loses power under `surge`, is no map later than 500 ms, and none `insufficient`?
   With five holders on three sites 20 ms apart, do maps resume within 1 s of the loss of the leader's site? One machine can neither drop unsynced writes nor delay the servers' links.
2. **4,000 receivers, 392 cores, of which 295 are used.** One machine can only replay recorded answers at this size. With real receivers, TLS and the `field` delays, is p99 under 150 ms, without a growing backlog?
   Which stage and process limit it? Does the leader's power loss under `surge` stay within 500 ms?
3. **10,000 receivers, 776 cores, of which 688 are used.** 4,000 kept up without a backlog. Version 0.2.0 was 5.5 s late at 10,000, behind its coordinator, and today's costs at that size come from recorded answers.
   Does a real fleet keep up with 50 aggregators and six solvers, is p99 under 200 ms, and which process is the busiest?

## Results

Commit fac406a. [The manual](../../../docs/separate-machines.md) has the figures. The three sizes took 231 core-hours. The 10,000 were the cluster of 4,000 with further machines, and the budget left it an eighth to spare, not a half.

| Question | Answer |
|---|---|
| p99 of 100, 150 and 200 ms | Missed: 154 to 199, 383 to 525, and 609 to 643 ms. No backlog grew |
| The leader's power loss within 500 ms | 481 ms at 800, and 513 ms at the slowest recorder, behind its field link. 670 ms at 4,000 |
| The leader's site within 1 s | 789 ms, and 814 ms at the slowest recorder |

**Selection helps, but does not last.** The probe ran 1 ms of every 4 on each core for 8 to 15 s, and machines were ranked by steal, wake-up delay and speed. A machine that lost under 1% could lose 30 to 57% a minute later,
so they were selected again before the second `mixed` cluster of 800 and of 4,000, and before the faults at 800. The median machine lost 1 to 5% in the healthy runs. These hosts were also quieter than those of the run on 130 cores,
so the fall of its median from 290 to 103 ms is not the effect of selection alone.

**800 receivers are no faster than on one machine.** So the shared cores were not what kept the median at 100 ms. It is 30 ms for the first answers, and one round trip of the cellular links, since an aggregator reports the second
query only when all have answered or R has passed. A third iteration in 1% of the frames, and the frames queued behind it, add 50 ms. In `co-sited`, the slowest frames spent 266 ms beyond their fourth iteration and 346 ms behind earlier frames.

**4,000 receivers are slower than on 0.2.0,** whose medians were 148 to 151 ms, with a p99 of 234 to 385 ms, also with 20 aggregators on their own machines. The runs were not alternated, and the probe's loop mostly ran 100 to 120 thousand times a second here, against
130 to 200 thousand on the machines of 800. So a regression is neither shown nor excluded. The second round took 114 to 121 ms in all six runs, whether the worst aggregator lost 57% or 17%, which refutes the first guess that steal caused it.
Aggregators averaged 0.7 core and their tunnels up to 0.67. The likely cause is that their queueing raises the pacing level and R, but neither was recorded. **The next run should compare 20 with 40 aggregators** on the same machines.

**10,000 receivers keep up,** where 0.2.0 was 5.5 s late. The leader took 0.95 core and 18 MB/s, where recorded answers had predicted 0.64, and a solver took 0.75 core with its sockets.
Verification waited 31 ms, against 3 ms at 4,000. As the radios started, before the measured runs, the leader found itself ineligible and was replaced. That was not investigated.

## Wrong guesses and faults of the method

- These kernels use BBR, whose pacing might have delayed the answers. It did not: the sampled connections were limited by the application, with at most 5 of 18 to 31 segments in flight.
- The benchmark's ports from 2000 included one that these machines use themselves. One receiver of the first cluster could not listen, and its radio's connections to that port were closed. The ports now start at 3000.
- Recorders that share the radios started a few frames apart in a rehearsal, and the first could not show that its first frame was due no map. `chaos --start-time` starts them on one frame.
- The fault at 4,000 had two recorders, and at least one failed without a verdict on the maps: they awaited the restarted server until the benchmark had stopped the gateways. Probably that server could not set its clock,
  since the subscriber had ended. The subscriber now outlasts the drain, which was not run again on separate machines.
- Radios had 16 and 748 measurements refused in the two checked runs. The 748 were all on one machine, which lost 40% to steal. The recorders do not keep the reasons.
- The sum of `other` processes in a report overstates: kernel workers change their names. The tunnels took 8, 38 and 99 cores.
