# Faults around truncation

**Found by** an independent tester (a model), on a TLS cluster of 32 receivers with 20 ms frames, and by reading the code.
No run lost or changed a map, an incident id, an action, a licence or a site.

| Fault | Cause | Fix |
|---|---|---|
| A revoked key or token worked again once every node had lost `settings.json` and the packages were old | Settings were logged, but never read back | A gateway applies the log's last versions once its index is current |
| An idle alert subscriber got 410 at its next reconnection, and stopped | Its resume id was that of its last event | Idle streams repeat their position, and `Subscriber` follows it |
| Deleting the oldest archive files gave 503, not 410 | The listing was refreshed only on a miss | A hit is checked too |
| Verification passed although a gateway would read a damaged or superseded file | With overlapping files, it finished one file, while reads change at the next one's start | It visits the same blocks as reads |
| A client reported 410 although the next gateway had the archive | A 4xx status ended the failover | 410 does not |
| A retention period without any `archive_directory`, as after a new package, removed nothing and reported nothing | Only gateways with a directory looked at the period | The others report overdue maps |
| A second writer could replace a named file | It listed the files before it held the lock | The first file stays |

## Options that lost

- **The highest version of a setting, not the last.** An administrator whose files are old too can sign a lower version while the index
  is being rebuilt. The highest would then undo that new revocation.
- **Accepting an old resume id if no event after it was removed.** That would also help released clients, but alerts are derived per block,
  so the snapshot would need the exact last removed key of each stream.

**Tests.** `tests/gateway/test_retention_routes.py` and `tests/replication/test_archive.py`.
