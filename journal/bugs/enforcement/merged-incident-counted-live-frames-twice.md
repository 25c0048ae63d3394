# A merged incident counted live frames twice

**Found by.** An independent tester (a model).

**Symptom.** Recovery merged the incidents of two adjacent carriers, and the bundle said "detected in 305 of 235 frames".

**Cause.** A span keeps only the count of its live maps, and a merge added the counts.

**Fix.** Where two spans overlap, the index reads those maps, and subtracts the ones that list both.

**Rejected.** A bitmap of live frames, as for recovered ones, would grow by 1 MB a day for each carrier.

**Cost.** Such a merge reads the log for as long as the incidents overlap, and alerts wait meanwhile.

**Test.** `test_merged_incident_counts_each_live_map_once` in `tests/gateway/test_incident_rules.py`.
