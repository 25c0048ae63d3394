# A live stream missed what was saved before its first iteration

**Found by.** An independent tester (a model).

**Symptom.** A program called `stream_alerts()`, loaded licences and then iterated. The first alerts were missing.

**Cause.** `stream_alerts` and `stream_maps` connected, and so chose "now", only at the first iteration.

**Fix.** Without a start, the call asks a gateway where the log ends.

**Cost.** One request. The call itself can wait for a gateway, and raise its errors.

**Test.** `test_live_stream_starts_at_the_call` in `tests/client/test_subscriber_failover.py`.
