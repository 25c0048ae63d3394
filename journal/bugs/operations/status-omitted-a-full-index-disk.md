# `status` intermittently omitted a full disk under the index

**Found by.** An independent tester (a model) once, and reproduced by another.

**Symptom.** With a gateway's disk full, 39 of 400 status reports had no problem of the index, although it was stalled.

**Cause.** The indexer restarts each second. It first reports its stored position, which needs no write, and that cleared the
problem until the next batch failed.

**Fix.** The problem lasts until a batch is committed, the index is current, or a rebuild has started. Now 0 of 400 reports omit it.

**Test.** `tests/gateway/test_index_problem.py`.
