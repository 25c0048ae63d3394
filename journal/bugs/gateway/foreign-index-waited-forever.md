# After a mistyped `first_frame` was undone, the index never advanced

**Found by.** An independent tester (a model).

**Symptom.** Every history query and alert request got status 503, on every gateway.

**Cause.** Under the wrong value, the gateway replaced its index with one that started in the future. After the undo, it waited
for the log to reach that frame before it compared any hash.

**Fix.** The index stores its genesis hash. One with another hash is rebuilt, but only once the holders serve this configuration,
so a mistyped value deletes nothing.

**Cost.** One optional field in the index, without a rebuild. An index of 0.4.0 that is already stuck must be deleted.

**Tests.** `tests/gateway/test_index_identity.py`.
