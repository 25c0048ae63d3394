# Without TLS, a moved holder kept answering

**Found by** a model's review of the documented limits: two holders with one id can lose saved maps. No loss was reproduced.

**Cause.** Only the revocation of its key kept the old process out.

**Fix.** A holder closes and refuses all links once the signed lists give it another address. A link carries those lists before any request.
Without TLS all nodes share one machine, so the port keeps a restarted process and its successor apart.
`replace-holder --host` signed nothing. It now runs `servers move` if its directory has the authority's key.

**Still open without that key.** Nothing can be signed, so the old holder still answers a node with the old `cluster.toml`. Two leaders could then have majorities that share only that id.
A fence would need the holders to agree on each other's disks, which is a new part of the log's protocol, and was not attempted.

**Test.** `test_moved_holder_stops_taking_part_without_tls`, and `test_replacement_on_another_host_stops_the_old_holder`, whose case without the key is an expected failure.
