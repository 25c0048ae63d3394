# An unreadable archive stopped live alerts at every gateway

**Found by** an independent tester (a model). With the archive's mount missing, a returning area violator stopped both indexers, and alerts, incidents and licences got status 503.

**Cause.** The indexer looked for the emitter's last sighting, and expected `TruncatedError`. Every worker tried the archive first, and its failure was retried without end.
The index could also differ between gateways with and without an archive.

**Fix.** Only the pools that answer requests read the archive. The indexer and the snapshot job never do.

**Test.** `test_only_requests_for_removed_frames_read_the_archive`.
