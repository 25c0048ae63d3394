# HTTPS cut a response whose download took over 35 s

**Found by.** An independent tester (a model).

**Symptom.** `licences list` of 100,000 licences over 2 Mbit/s failed at every attempt. Without TLS it completed.

**Cause.** A response counts as complete once it is buffered. The keep-alive timer closed the connection 5 s later, and the TLS
shutdown's timeout of 30 s discarded the rest. The end of an export had the same limit.

**Fix.** The shutdown has no timeout. A closing connection is aborted once the kernel's send queue has been empty at two checks,
15 s apart. The kernel still ends a connection that accepts no data for 60 s.

**Cost.** One timer per connection.

**Test.** `test_tls_shutdown_waits_for_a_slow_reader_but_not_for_an_idle_one` in `tests/gateway/test_connection.py`.
