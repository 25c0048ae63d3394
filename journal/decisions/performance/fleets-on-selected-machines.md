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
