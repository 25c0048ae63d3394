# A server with a read-only disk still blocked a cold start

**Found by** an independent tester (a model), who tested [the fix for full disks](../map-log/full-disk-blocks-cold-start.md). Five
servers ran under `up`. After a power loss, two came back with a read-only cluster directory, and no map was saved.
With full disks the maps resumed.

**Cause.** `up` removes the previous `run/*.pid` before it starts any node, and exited on the error. The holder could
have run without writing, and a cold start needs every holder.

**Fix.** `up` logs each file that it cannot remove, and continues. The same run then resumed the maps, and the holders
wrote again once their disks were writable.

**Cost.** Such a file names an earlier process until its node restarts on a writable disk.

**Test.** `test_nodes_start_although_the_run_files_cannot_be_removed`.
