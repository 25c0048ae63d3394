# A holder's repeated reads could saturate its link

**Found** by a developer (a model), who looked for the gateway's retry mistake elsewhere.

**Cause.** `RotatingReader` repeated a read of up to 4 MiB every 250 ms, while the answer was still
arriving.

**Fix.** Each timeout doubles the next, and answers shorten it again. A disconnection ends the wait.

**Test.** `tests/replication/test_reader.py`.
