# The dashboard repeated an outdated refusal

**Found by.** An independent tester (a model), by reading the code.

**Symptom.** A roster change timed out, and the coordinator refused its repeat. After the cause was removed, the same change from
that tab got the same refusal.

**Cause.** The tab kept the change's id after any refused repeat, and the coordinator remembers its answer to an id.

**Fix.** The coordinator's refusal proves that no attempt was saved, so the tab forgets the id. A gateway's refusal proves
nothing, so the id stays and the change cannot be saved twice.

**Cost.** None.

**Test.** `test_only_the_coordinators_refusal_ends_an_unconfirmed_change` in `tests/gateway/test_dashboard_forms.py`.
