# Outdated answers looked final

**Found by.** Independent testers (models), and an audit of what each endpoint's answer depends on.

| Symptom, all with status 200 | Cause | Fix |
|---|---|---|
| A partitioned gateway listed an ended emission as ongoing, or omitted it under `min_duration_s`. Activity, SigMF and positions were outdated likewise | The index was compared with the gateway's own frozen end, and only for listed emissions | Any open emission of the selection needs a current log and index |
| A rebuilding gateway gave an emission the end that it had before a later outage was recovered | Only recovery before the interval's end was awaited | So does an emission that reaches a frame that awaits recovery. The list has `depends_on_recovery` |
| Alerts lacked those of recovered maps, with no frame awaiting recovery | Their replay can pause | The same |
| A later part of an export could have `insufficient` for recovered frames | A part accepted a half-rebuilt index | Each snapshot is checked against the log's end at the request |
| An export did not say that frames awaited recovery | | A header, and a line on stderr |
| On a stalled log, an item of a past interval was `ongoing` without `stale_s` | Only the interval was considered | It is set |
| A page without a start skipped the items that a cut had removed | The default start moved past the cursor | Status 410. A cursor before the oldest frame records that frame |
| A gateway with a full disk served old sites in `fleet` and `status` | Its stopped index supplied them | It reads later changes from the log, twice a second |

**Cost.** A partitioned or rebuilding gateway refuses more: any list of emissions, or SigMF export, that overlaps a lasting carrier. While frames await recovery, a list can replay two more blocks.

**Tests.** `tests/gateway/test_query_dependencies.py`, `tests/gateway/test_unindexed_sites.py`.
