# The retention guide dropped later edits, and reused the new cluster's ports

**Found by** an independent tester (a model). Repeating `init` with its first options lost added and moved receivers. An archive on the
same machine had the new cluster's ports, so commands with `-C ARCHIVE` queried the new cluster.

**Fix.** The guide carries the old `cluster.toml` over, and gives an archive ports of its own. Only the guide changed: `-C` still does not
compare the gateway's `cluster_id` with the directory's.
