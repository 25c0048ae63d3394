"""Data derived from the map log, and the queries over it. All of it runs in worker processes.

- `database`: the index file. `indexer` writes it; everything else reads a snapshot.
- `counts`: additive counts at several time resolutions, for `occupancy`, `waterfall`, `receivers`.
- `strips`: the minute counts again, transposed for long reports.
- `detector`: emissions and alerts as a function of the log.
- `blocks`: its checkpoints, from which `emissions` and `alerts` replay it.
- `changes`: licences and roster changes, as attachments of log records.
"""
