# A SigMF export during a recovery omitted a carrier

**Found by.** An independent tester (a model).

**Symptom.** A slow download had no annotation of a carrier that 186 live maps listed.

**Cause.** Each part has its own snapshot, and annotates the emissions that start in it. Between two parts,
recovery moved the carrier's start into the earlier one.

**Fix.** A part also reports the emissions that cross its edges, and the exporter adds those that no earlier
part annotated, from the part's first frame. One snapshot would block WAL checkpoints for a whole download.

**Cost.** One more index lookup per part.

**Elsewhere.** Pages of `/v1/emissions` had the same race. During a recovery their cursor now has a log
position, and the next page first lists the emissions whose start has since moved before the cursor.

**Tests.** `tests/gateway/test_recovery_counts.py`.
