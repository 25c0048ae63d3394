# A gateway with a superseded edit reverts a site (open)

**Found by.** An independent tester (a model).

**Symptom.** A site was edited in two gateways' files, then corrected only in the running one's. Starting the other
restored the wrong site, 108 km off.

**Cause.** `index_sites` takes any difference from a gateway's previous list for a new edit.

**Fix.** None was attempted, for lack of time. Ignoring values that the log has replaced would also ignore a deliberate
return to an earlier site.

**Test.** `test_list_with_a_superseded_edit_reverts_nothing` in `tests/gateway/test_licence_areas.py` (expected failure).
