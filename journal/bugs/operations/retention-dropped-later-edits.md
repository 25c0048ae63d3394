# The retention guide dropped later edits, and reused the new cluster's ports

**Found by** an independent tester (a model). Repeating `init` with its first options lost added and moved receivers. An archive on the
same machine had the new cluster's ports, so commands with `-C ARCHIVE` queried the new cluster.

**Fix.** The guide carries the old `cluster.toml` over, and gives an archive ports of its own. Commands send the directory's `cluster_id`
in a header, and another cluster's gateway refuses the read.

**Cost.** None. Gateways of earlier releases ignore the header.

**Test.** `test_directory_of_another_cluster_on_the_same_ports_is_refused`. The guide's new second step was run once on real processes.
