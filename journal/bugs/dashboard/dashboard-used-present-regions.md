# The dashboard judged past maps by the present regions

**Found by.** An independent tester (a model).

**Symptom.** After a region was merged into another, a map that had not covered it showed as "the band is idle".

**Cause.** The page read the regions once, from `cluster.toml`, and applied them to every frame.

**Fix.** `/v1/regions` returns the log's history of regions. The page reads it at its start and every 5 s.

**Cost.** One more endpoint, and one small query per open page and 5 s. A page opened while the index cannot answer uses the
present regions until it can.

**Test.** `test_map_is_judged_by_the_regions_of_its_frame` in `tests/gateway/test_dashboard_regions.py`.
