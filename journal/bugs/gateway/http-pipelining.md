# HTTP pipelining was unbounded

Found by an independent tester (a model). One connection took a gateway from 81 to 1,818 MiB, and four
vanished clients kept every export slot.

**Cause.** uvicorn parses all that it has read and resumes reading after each response. It reports a
disconnection only to the last request of a pipeline.

**Fix.** The connection parses 4 KiB at a time, stops while requests are queued, and reads again only when all
is parsed. Every unanswered request learns of a disconnection. This also makes the 64 KiB limit hold for a
head that arrives in one read.

**Cost.** One more copy of each request.

**Tests.** `tests/gateway/test_connection.py`.
