# Early measurements of the map log, the streams and the levels

The manual had these figures until release 0.9.0. Most are of 0.1.0 and 0.2.0.

## The map log

The refill in the last row predates [copying whole blocks](../map-log/new-nodes.md).

`python -m benchmarks.map_log DIRECTORY` runs five holders and three proposers on one 32-core AMD
EPYC virtual machine with one ext4 disk, at 100 maps/s on top of 200,000 saved maps. Ranges span two
runs. The last two rows are of a later version, on four cores while the others were busy; the rest are of version 0.1.0.

| Measure | Result |
|---|---|
| `append` to subscriber, median | 2.1 ms |
| The same, p99 | 3.3–6.2 ms |
| The same with two holders frozen, p99 | 4.9–7.8 ms |
| Longest gap between maps when the leader is killed | 36–38 ms |
| The same when it is frozen (six times) | 137–168 ms |
| The leader, a standby and a holder each suspended 60 ms of every 100: time to handover; gap at it (one run) | 292 ms; under 10 ms |
| p99 with one holder suspended likewise (one run) | 2.0 ms |
| A holder's restart until it serves (forked, so without imports) | 0.28 s |
| Sequential reads, one request in flight | 49,000–56,000 maps/s |
| Refill of an empty holder from its peers | 19,000–20,000 maps/s; extrapolated, about 4 hours for 30 days |

A block of 20-channel maps takes 76 bytes per map on mixed traffic and 85 when every channel hops,
before SQLite's pages (`python -m experiments.block_layouts`). A test holds the whole file under 128.

## Subscribers and queries beside live maps

```sh
python -m benchmarks.history generate /tmp/stream --hours 1 --receivers 100 --tls
python -m benchmarks.subscribers /tmp/stream --rounds 2 --seconds 4
```

These figures are of version 0.2.0. 100 receivers publish with TLS on a 32-core Intel Xeon virtual machine, which leaves cores idle. The
subscribers are spread over both gateways. The queries are a CSV export, a report, a waterfall and an
emission search, in loops on one gateway. Each figure is one round of 4 s, from three runs, in ms.

| Load | p99 | p99 of the delay behind a map's first delivery |
|---|---|---|
| None | 44, 83, 34, 38, 35 | 0.6, 0.6, 0.9, 0.8, 1.0 |
| 1,000 subscribers | 45, 40, 42, 48, 39 | 3.9, 5.1, 4.6, 6.4, 4.4 |
| Queries | 44, 36, 46, 44, 36 | 1.5, 1.8, 2.2, 2.9, 1.9 |
| Both | 45, 47, 49, **100**, 40 | 5.6, 7.8, 6.0, **71**, 5.3 |

Both loads together add 4 ms to p99 in the median round, and 14 and 62 ms in the two worst.

## Exports

In thousands of maps per second, from `benchmarks.history`: JSON Lines 38–55, CSV 30–55, SigMF 34–45, evidence 32–44.

## The cost of levels, in 0.2.0

No map waits for the levels, but they take CPU time. With levels on and off in turns of 4 s, on `field`
links, the median turn's p99 rose from 189 to 216 ms with 800 receivers on one nearly saturated machine. With 400 it
rose from 146 to 149 ms, though there the two kinds of turn had different frames.

A receiver's answer is at most 102 B a second. With 800 receivers
and `mixed`, the log has 88 to 92 B a map, of which 15 B are levels and 4 B checkpoints: together 27%
more than without them (`python -m benchmarks.level_cost CLUSTER`, after three replays of 20 s).
