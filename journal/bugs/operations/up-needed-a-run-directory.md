# `up` exited on a read-only disk without `run/`

**Found by** a model, by reading the code. On real processes, two of five servers came back read-only and without `run/`, as when
their nodes had run as separate services. `up` exited on both, so the cold start lacked two holders and no map was saved.

**Cause.** `up` created that directory in order to lock it. An [earlier fix](read-only-server-blocked-cold-start.md) covered only the files in it.

**Fix.** It logs the error and starts the nodes, on a full disk too.

**Cost.** A second `up` on that directory is then not refused at once. Its nodes are, since each locks its own data.

**Test.** `test_nodes_start_although_the_run_directory_cannot_be_created`.
