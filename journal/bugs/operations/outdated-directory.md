# An outdated original directory reuses a receiver's id

`provision` took the next id from `cluster.toml`, and asked no gateway. A directory that was restored from before an
earlier `provision` therefore gave a second site the same id, and both certificates were valid.

**First fix.** It asked every gateway for its receivers, which are those of the log's sites and of its own `cluster.toml`, and refused a shorter list.
Without a gateway it only printed a note, and so still reused the id.

**Fix.** Every gateway must answer, or one that has the current log's sites. A connected receiver counts too, even if no server's file lists it.
Otherwise the operator passes `--offline`, as for [`backup`](../../decisions/operations/offline-backup.md). A gateway that answers still counts then.

| Option | Why not |
|---|---|
| No flag before the first start | A backup from directly after `init` equals a directory whose cluster never ran |
| A signed setting with the count | Nodes of 0.9.0 refuse an unknown setting. As a field of `servers`, every node would apply the lists again (79 ms with 16,000 receivers), and an offline `provision` in an old directory could sign old lists |

**Limit.** An id is reserved by step 2 of the procedure, the copy to the servers. If that was skipped, the site was packaged all the same and it is
switched off, nothing in the cluster knows its id.

**Tests.** `test_outdated_directory_reuses_no_receiver_id_without_a_gateway` and the two after it.
