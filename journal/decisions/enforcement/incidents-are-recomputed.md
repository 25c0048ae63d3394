# Incidents are recomputed, not patched

**Problem.** Up to 0.6.0 a live pass and any number of replays added into the same sums. Copies, withheld hops, bitmaps, splits and merges tried to
cancel the double counts. With one hopper, 12 of 20 random logs differed from their outage-free twins, and with two, all 20. Each fix left a case
([1](../../bugs/enforcement/slots-beside-an-outage-were-hops.md), [2](../../bugs/enforcement/slot-opens-a-hopping-incident.md),
[3](../../bugs/enforcement/incident-without-active-frames.md), [4](../../bugs/enforcement/simultaneous-recovered-hops-count-once.md)). The live code also held the rules of five releases.

**Decision.** One pass reads the best map of each frame. A block of 1,000 frames stores the pass's input state, without totals or names, and one part per
incident. A change runs its block again, and later ones until the state converges. The five expected failures passed at the first run, and so did 52 random twins.

The alternatives were only reasoned about, not built:

| Choice | Rejected | Why |
|---|---|---|
| A rerun is staged, and published when it converges | Publishing each block | In between, one block's open incidents would not match the next one's, and ids would need a second rule for that |
| Reruns spend credit that log frames earn | A fixed number of blocks at fixed positions | A single recovery is then grouped in its own record. Half of the credit is reserved for when nothing awaits recovery |
| States without totals | Totals in the state | A lasting carrier would make every rerun go to the log's end |
| An id is a listing, and an incident shows its oldest | The id of the first listing | Recovery moves that, and the webhook would post the incident again |
| An action stores the channels and the kind that the officer saw | Deriving them from the final maps | The pass would depend on all earlier blocks, and a suppression could grow to hide what nobody saw |
| Area violations are claims on past frames, which make blocks run again | Adding their sums at the report's frame | Two ways of counting. Hops and hold times now need no area code |
| A tie goes to the owner of the lowest channel | The oldest incident | Recovery changes ages, so two lasting carriers' order would never converge |

So the function is of the final maps and of the actions with their targets. A state that is set during a recovery can leave a hop as an incident of its own.

**Old ids.** Clients hold ids, and logged actions name them. A backup has no index, so the old rules must run again: a frozen copy without
counts, scores and revisions runs beside the indexer and hands over alerts, area claims, anchors and webhook positions. Saving them as an attachment was rejected: it
needs the log to be writable, and a month of hops would be gigabytes. Only differences from today's detector are stored. Outage replays wait until the old records end,
and then add the alerts that are missing, so no replay state is converted.

The logs of 0.6.0's own tests, written with each attachment version, were indexed by both releases. In 1,340 logs no alert differed, and no id or action was lost. With
version 5, 260 of 268 had the same incident ids, states and webhook queue; five are regrouped, and three queue an incident again. With version 1, whose rules never regrouped, 148 did, and 40 gained missing alerts.

**Wrong guess.** An incident's sum is updated by difference, and all its parts are added again only if an extreme shrinks. That seemed rare. It happened 136 times in 10 minutes
with a dropout every 50 frames, because recovery shortens a hold that an outage had extended. At 13 to 100 µs a part, a month-old incident would have stalled the indexer
for seconds each time. Every 64th prefix sum is now cached.

**Measured** in process, with 60,000 maps of the `mixed` scenario on one busy core, in maps per CPU second. Three recovered maps arrive per record.

| Log | 0.6.0 | Now | In batches of 10 records: 0.6.0 | Now |
|---|---|---|---|---|
| No outage | 7,014 | 7,968 | 1,520 | 1,228 |
| 10 s of outage every 100 s | 4,101 | 4,407 | 1,271 | 1,098 |
| A dropout every 50 frames | 1,261 | 1,216 | 567 | 537 |

Those are single runs. Through real holders, with an hour of `benchmarks.history` maps and 48 receivers, two alternating rebuilds gave 6,333 and 5,941 maps/s before, 6,856 and 6,454 after,
and 3,172 for a log of 0.6.0 with the migration. **The index grew from 17 to 32 B a map**: 9 for parts and 4 for block states, which are stored whole, with absolute frames.

Comparing that hour's 640 incidents found the one bug that those logs had missed. An old id was anchored on its lowest channel, which a held call had gained only
later, so the id named the hopping incident. The anchor is now a channel that the first map lists.
