# Recovered maps, regional coverage and incidents in the index

## Problem

The index assumed that the log's order is the frames' order. A recovered map arrives up to an hour
after its frame. It can split a carrier or move its start, while an alert that was delivered must
never change. Separately, a map without the only region that hears a carrier was read as "idle", and
a licensed carrier hid the bursts of a neighbour that had started in the same frame.

## Emissions: frame order

Counts are additive, so a recovered map is added to its cells. Emissions are not. A carrier's start,
peak and gap count sit in every later checkpoint, so replaying "until the checkpoints agree" never
stops while a carrier is on the air. That was the first idea.

| Option | One 100 ms batch of recovered maps, 30 minutes after the outage |
|---|---|
| Replay to the log's end (not built) | 180,000 maps, about 6 s at the old rebuild rate |
| Each block also stores its effect on runs with zero totals; later checkpoints are recomputed from those | Median 62 ms, maximum 81 ms of 60 batches |

The second still grows with the distance to the log's end. Tracking each channel separately made the
summaries composable, and also fixed the merged neighbours: channels are joined only when their runs
have the same start and end. The price is that a wide signal with ragged edges is several emissions.

## Alerts: log order

One detector follows live maps and ignores recovery, so its alerts never change. Another follows the
recovered maps, seeded from the nearest earlier map. Suppressing a recovered alert when the next
known map lists the channel was rejected: if a carrier goes off and on during the outage, the live
detector takes it for a continuation, and neither would alert. So an emission that starts in an
outage and outlasts it alerts twice.

## Occupancy with an uncovered region

By arithmetic, with the region uncovered half of the time:

| Treat such a map as | Carrier that only the region hears | 10% duty cycle, heard everywhere |
|---|---|---|
| `ok` (before) | 50% | 10% |
| `saturated`: only listings count | 100% | 18%, and 100% if the region never returns |
| Unobserved, and reported apart (chosen) | 100% | 10% |

The threshold is half of the region's roster, not the quorum's 60%, so that a fleet thinned evenly to
just above its quorum does not make most maps partial.

## Incidents

They are rows, because they are sorted and carry state. The hold time is a change in the log, not a
setting in `cluster.toml`: a different value would regroup the past and orphan the officers' actions.
The webhook's position is in the log too, so a gateway with an empty disk repeats nothing.

## Cost

30,000 in-memory maps with 14 carriers and 4 channels that hop every frame. CPU time, three
alternating runs on a busy machine:

| Licences | Version | Thousand maps/s | Bytes per map |
|---|---|---|---|
| Cover everything | 0.1.0 | 31.6, 31.6, 31.0 | 13.4 |
| | Now | 20.3, 20.1, 20.3 | 16.2 |
| Cover nothing | 0.1.0 | 29.3, 27.6, 28.0 | 13.4 |
| | Now | 4.5, 4.4, 4.3 | 294 |

The tracker now runs twice, in frame order and in log order. The last row opens about 150 incidents a
second. Caching incidents for a batch instead of a block, together with fewer `max` calls, raised it
from 3.4. [Grouping a hopper's channels](hopping-incidents.md) removed the cause.
