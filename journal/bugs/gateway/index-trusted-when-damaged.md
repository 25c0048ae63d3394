# The index was trusted when damaged, and deleted when intact

**Found by.** Two independent testers (models).

**Symptom.** A zeroed sector gave a crash loop. Flipped bits hid an incident and changed a note. During a
rebuild, an ended emission was short and ongoing. One `EMFILE` deleted the index.

**Cause.** SQLite has no page checksums, and only some blobs had their own. A query checked only that its
interval was indexed. `SQLITE_CANTOPEN` counted as damage.

**Fix.** Triggers keep a sum of all rows' CRCs. The gateway checks it, the schema and SQLite's own integrity
before its first query, and then periodically. An answer that depends on frames beyond a lagging index gets
status 503. A file that cannot be opened is rebuilt only if it is missing.

**Cost.** A gateway reads its whole index at each start before it answers history queries. One more worker
process uses up to 1% of a core. Damage outside a blob, while the gateway runs, goes unnoticed until the next
check.

**Tests.** `tests/gateway/test_index_integrity.py`.
