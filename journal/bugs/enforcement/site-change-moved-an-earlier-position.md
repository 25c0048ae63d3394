# A site change moved an earlier position, and an archived one was "not measured"

**Found by.** Independent testers (models).

**Symptom.** A change of sites 0.7 s after an interval moved its position by 55 km. An incident before a cut had the `unknown_reason` `not_measured`.

**Cause.** A position uses reports up to 6 s past its interval, and kept only those with the newest sites. Missing rows always meant that nothing was measured.

**Fix.** A report is ignored if its sites date from the interval's end or later. If no other exists, the same transmission's preceding report counts.
Without that, as a tester (a model) showed, any change erased the positions of the 5 s before it.
Reports before the cut are ignored whether or not their rows are deleted yet, and give `is_archived` with a null reason.

**Cost.** Such an origin has neither a position nor a reason. A new reason `archived` was tried first, but the commands of 1.0.0 then failed on every such incident.

**Tests.** `tests/gateway/test_origin_history.py`.
