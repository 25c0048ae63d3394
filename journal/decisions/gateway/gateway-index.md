# The history index and alerts

## Problem

A 30-day report covers 259 million maps and must take under a second, yet equal a brute-force count
at any interval edges. Twenty channels hopping every frame make 2,000 emissions a second, 5 billion
a month, and each unlicensed one needs exactly one alert with the same id on every gateway.

## Counts

Additive counts per UTC cell at six durations, with the edges read from the log. One structure
serves reports, activity, waterfalls and receiver history, and one property test per query compares
it with dense arrays. Frame periods of 70 and 1,300 ms are tested because they do not divide a cell.

The busy hour needs every minute of the selected channels:

| Layout | 30 days, whole band | 30 days, 3,000 channels |
|---|---|---|
| Whole-band minute cells, plus a series of band totals | 129–442 ms | 1,314–1,408 ms |
| Hourly strips of 64 channels that carry the lower channels' total | 91–359 ms | 95–182 ms |

The first was expected to take 0.6 s. Decompressing 43,200 cells of 3.5 kB took 0.87 s by itself,
20 µs each against the 8 µs assumed. With strips any range reads 1,440 rows, and the separate band
series is gone. They add 0.9 B to 14.5 B per map.

## Emissions and alerts

Storing a row per emission was rejected by arithmetic: 5 billion rows exceed the log's own size.
Instead the index keeps a detector checkpoint per 1,000 frames, a bitmap of the channels where
emissions start, and the few emissions that cross a checkpoint. Queries replay the blocks that
matter: 1,000 emissions take about 40 ms, and the alert stream catches up at 50,000 alerts/s.

An alert's id is its frame and first channel, and licence tables are attachments in the log, so
alerts are a function of the log and need no agreement between gateways. Two details came from
working through the cases:

- Alerting only when an emission starts would miss a carrier that is already on when the first table
  is loaded, or when its licence expires. The rule is "first frame listed while unlicensed".
- A retried change can be saved twice, the second time after a newer table. Each has a random id, and
  only its first copy counts.

## Listing everything

Ten minutes of `mixed` hold 218,000 emissions, and listing them took 5 to 6 s, with the command and
the gateway taking turns. In one process, over 30,000 maps, with identical output bytes:

| Change | Before | After |
|---|---|---|
| Replay adjacent blocks as one run, with read-ahead: segments read for emissions; alerts | 121; 109 | 91; 79 |
| Emissions: a leaner tracker, a table of channel edges, a key function in C | 45, 62 µs per map | 37 |
| Alerts: the same, and each frame's time formatted once | 50, 65 µs per map | 26 |
| SigMF under `hopping`: the tracker, and cached sample counts | 56, 42 µs per map | 38 |

The commands also fetch the next page while they print, pad tables by column, and write 1,000 rows
at a time. Those three were measured only with the rest. Old and new alternated on a host whose speed
varied by up to a factor of two, and a command took 1 s to start:

| 10 minutes of maps | Old | New |
|---|---|---|
| `emissions` | 7.2, 7.6, 11.0 s | 4.8, 4.8, 6.8 s |
| `emissions --json` | 6.3, 6.7, 9.4 s | 4.8, 5.5, 7.1 s |
| `alerts` | 7.3, 6.2, 10.7 s | 4.1, 5.5, 6.4 s |
| SigMF under `hopping`, median of three downloads | 42, 53, 35 thousand maps/s | 58, 40, 55 |

The SigMF gain is within that noise. Pages follow each other's cursors, so a listing cannot beat one
worker: 2.2 s for these emissions. A third of that is the tracker's per-channel loop,
and each page replays again the block in which the previous one ended. The next steps, a compiled
tracker or pages computed in parallel, were not worth their code off the critical path.

## Cost left in place

A rebuild runs at 29,000–39,000 maps/s on one core, about two hours for a month. Nearly half of the
profile is the emission tracker's per-channel loop. Blocks depend on the previous checkpoint, so they
are not indexed in parallel.
