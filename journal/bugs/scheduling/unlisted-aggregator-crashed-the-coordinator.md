# An unlisted aggregator's disconnection crashed the coordinator

**Found by** an existing test, which another fixer (a model) ran. No release had the bug.

**Cause.** The [count of recent losses](flapping-aggregator-stopped-maps.md) had entries only for the aggregators in the coordinator's `cluster.toml`.

**Fix.** Every aggregator that connects gets one.

**Cost.** None.

**Test.** `test_garbage_stops_no_node`.
