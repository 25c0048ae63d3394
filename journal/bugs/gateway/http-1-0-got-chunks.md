# HTTP/1.0 clients got chunked bodies

**Found by.** An independent tester (a model).

**Symptom.** An export or a stream had chunk sizes between its lines.

**Cause.** uvicorn chunks every body of unknown length, whatever the request's version.

**Fix.** Such a body ends with its connection. Until it is complete the socket has a zero linger time, so a failure or
a killed gateway gives a TCP reset instead of a short file.

**Cost.** None for HTTP/1.1.

**Tests.** The first two of `tests/gateway/test_unusual_clients.py`.
