"""Data derived from the map log, and the queries over it. All of it runs in worker processes.

- `database`: the index file. `indexer` writes it; everything else reads a snapshot.
- `recovered`: recovered maps by frame. Queries read them in place of `insufficient` frames.
- `counts`: additive counts at several time resolutions, for `occupancy`, `waterfall`, `receivers`.
- `strips`: the minute counts again, transposed for long reports.
- `observation`: how much of an interval the maps show.
- `timeline`: checkpoints of the emission tracker in frame order, which `emissions` replays.
- `detector`: alerts as a function of the log, in log order. `alerts` indexes and replays them.
- `blocks`: the unit of replay.
- `changes`: licences and roster changes, as attachments of log records.
"""
