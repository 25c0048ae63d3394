# Clients did not leave a failed gateway

Found by an independent tester (a model). `get_maps` polled a partitioned gateway forever, `alerts --follow`
exited, `watch` started in the past, and after any stall a failover took 4 s. One gateway's invalid
certificate ended a client, and a slow alert query outlasted every timeout.

**Cause.** A page with only the repeated map counted as success. Commands took their start from any status. A
connection keeps the timeout with which it opened.

**Fix.** After a page without progress the client asks for the missing frame alone, which a lagging gateway
refuses. Reports come from a serving gateway. A stream with a long timeout is reopened once it is steady. A
certificate error fails over, and the alert stream sends heartbeats during a query.

**Cost.** One reconnection after a stall.

**Tests.** `tests/client/test_subscriber_failover.py`, `test_stream_sends_heartbeats_during_a_slow_query`.
