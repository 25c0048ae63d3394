# A site change moved an earlier position, and an archived one was "not measured"

**Found by.** Independent testers (models).

**Symptom.** A change of sites 0.7 s after an interval moved its position by 55 km. An incident before a cut had the `unknown_reason` `not_measured`.

**Cause.** A position uses reports up to 6 s past its interval, and kept only those with the newest sites. Missing rows always meant that nothing was measured.

**Fix.** A report is ignored if its sites date from the interval's end or later, also if no other exists: unknown is better than another site's position.
Reports before the cut are ignored whether or not their rows are deleted yet, and give the reason `archived`.

**Cost.** The commands of 1.0.0 cannot decode that reason, so they cannot show or locate such an incident.

**Tests.** `tests/gateway/test_origin_history.py`.
