# Grouping a hopper's incidents

## Problem

An incident grouped alerts by channel, so a frequency hopper opened one per channel. On a running
cluster, one hopper on 800 channels gave 728 incidents in 15 s, each posted to the webhook. The index
grew by 300 B a map, 78 GB in 30 days.

## Options

| Option | Outcome |
|---|---|
| Group by the receivers' levels | Not built. Levels exist for 8 of 100 hops a second, and 2 s late |
| Join a run to the one that ended in the previous frame | Not built. A hopper ends a run in every frame, so it would absorb each new carrier |
| Hold every new transmission for 0.5 s | Not built. It delays all incidents, and a stalled log would hide one |
| Hold new transmissions only while alerts keep appearing on new channels; group those that end in time | Chosen |

The trigger counts one channel per frame, so loading a register over 14 carriers does not fire it, and
counts a channel once, so a periodic sensor cannot sustain it. An unobservable channel counts as on
the air: an outage can split a group, but cannot hide a carrier in it.

A held transmission keeps its first alert's id, so incidents no longer appear in key order. The
webhook therefore stops at the oldest held key. A suppression rule matches only its own kind, since a
hopper's range is most of the band.

The first version let an alert on two adjacent channels join the incident that had one of them. On
`mixed`, hops widened a marginal carrier's incident to three channels within a minute. The new channels
of such an alert are now held separately.

## Cost

30,000 in-memory maps with 14 carriers and 4 channels that hop every frame, and no licence. CPU time
on a busy machine; one run before, three after.

| Hops over | Version | Incidents | Bytes per map | Thousand maps/s |
|---|---|---|---|---|
| 4,096 channels | Before | 45,833 | 300 | 6.4 |
| | After | 44 | 13.0 | 14.8, 10.9, 10.6 |
| 80 channels | Before | 86 | 4.0 | 15.6 |
| | After | 46 | 3.8 | 13.1, 16.4, 14.4 |

With every channel licensed it is 29 to 33 thousand maps/s. The rest is Python's cost per alert.

## Found on the way

A carrier that had alerted stayed an ongoing incident after a new register licensed it, and could not
alert for being outside the new licence's area. An alert that began together with a licensed
neighbour was located at the licensee's mast.
