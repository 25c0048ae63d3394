# Three Alerts windows blocked the dashboard

**Found by** an independent tester (a model). No further request of that browser reached the gateway.

**Cause.** Each window held two streams, and a browser opens six HTTP/1.1 connections to an origin.

**Fix.** Streams take Web Locks, which a browser's tabs share. Three keep a connection, and the others take turns of
250 ms on a fourth and resume from their last event. A hidden tab holds none.

**Cost.** With many windows, some update only every few seconds. Web Locks need HTTPS or loopback, as every gateway has;
behind a plain HTTP proxy nothing changes.

**Test.** `test_more_streams_than_connections_all_deliver` in `tests/gateway/test_dashboard.py`.
