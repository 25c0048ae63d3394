# A closed HTTPS connection kept its response's buffer

**Found by.** An independent tester (a model). Release 0.4.0 has it too.

**Symptom.** Every 12 s, four clients requested a 7 MB answer and never read it. Each was closed after 60 s, but the gateway grew from
123 to 980 MB in 88 requests.

**Cause.** A finished response was in two reference cycles, with its scope and with its connection. They kept the TLS transport, whose
buffer never shrinks, until a full garbage collection. Those are rare in a gateway.

**Fix.** Both cycles are broken when the response is complete.

**Test.** `test_closed_connection_releases_its_transport_without_a_collection` in `tests/gateway/test_connection.py`.
