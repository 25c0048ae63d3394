# Without TLS, a moved holder kept answering

**Found by** a model's review of the documented limits: two holders with one id can lose saved maps. No loss was reproduced.

**Cause.** Only the revocation of its key kept the old process out.

**Fix.** A holder closes and refuses all links once the signed lists give it another address. A link carries those lists before any request.
Without TLS all nodes share one machine, so the port keeps a restarted process and its successor apart. `replace-holder --host` signs nothing, and is not covered.

**Test.** `test_moved_holder_stops_taking_part_without_tls`.
