# A call's last slot after an outage can open a hopping incident (open)

**Found by.** A developer (a model), while fixing [a related bug](slots-beside-an-outage-were-hops.md). It was shown on a constructed log.

**Symptom.** The band is hopping, but has no hopping incident yet. A call starts in an outage, and its last slot follows the outage.
After recovery, the call's incident lacks that slot, which is a hopping incident of one channel. No alert is lost.

**Cause.** Without the outage's maps, the slot is exactly what a hop looks like. The live pass withholds such a hop only if a hopping
incident exists.

**Why it is open.** Withholding it too would delay a real hopper's first incident and webhook, until a later hop or the recovery.
Moving it afterwards would need a hopping incident to give up one hop, but it keeps only their sums. Neither was tried.

**Test.** `test_last_slot_after_an_outage_opens_no_hopping_incident` in `tests/gateway/test_recovery_equivalence.py` is expected to fail.

**Fixed in 0.7.0**, in which [incidents are recomputed](../../decisions/enforcement/incidents-are-recomputed.md). Its expected failures are ordinary tests.
