"""Data derived from the map log, and the queries over it. All of it runs in worker processes.

- `database`: the index file. `indexer` writes it; everything else reads a snapshot.
- `recovered`: recovered maps by frame. Queries read them in place of `insufficient` frames.
- `counts`: additive counts at several time resolutions, for `occupancy`, `waterfall`, `receivers`.
- `strips`: the minute counts again, transposed for long reports.
- `observation`: how much of an interval the maps show.
- `timeline`: checkpoints of the emission tracker in frame order, which `emissions` replays.
- `detector`: alerts in log order. `alert_indexer` runs it, `alerts` replays it.
- `outage_replay`: the alerts that recovered maps add. `replay_scheduler` orders those maps.
- `imported`: the alerts and incident ids that earlier releases issued, from a migration.
- `incidents`: groups the unlicensed listings of the best maps, and applies officers' actions.
- `hop_length`: how brief a hop is, for `incidents` and `level_indexer`.
- `level_indexer`: indexes level reports, from which `levels` derives positions.
- `sites`: the receivers' locations and regions at each frame.
- `snapshots`: the index at a cut, in the log. `pruning` deletes the rows about removed frames, and
  `archived` derives some of them again for a request.
- `checksums`: detects damage to the file.
- `blocks`: the unit of replay.
- `changes`: licences and roster changes, as attachments of log records.
"""
