# A site change moved an earlier position, and an archived one was "not measured"

**Found by.** Independent testers (models).

**Symptom.** A change of sites 0.7 s after an interval moved its position by 55 km. An incident before a cut had the `unknown_reason` `not_measured`.

**Cause.** A position uses reports up to 6 s past its interval, and kept only those with the newest sites. Missing rows always meant that nothing was measured.

**Fix.** A report is ignored if its sites date from the interval's end or later. If no other exists, the same transmission's preceding report counts.
Without that, as a tester (a model) showed, any change erased the positions of the 5 s before it.
Reports before the cut are ignored whether or not their rows are deleted yet, and give the reason `archived`.

**Cost.** The commands of 1.0.0 cannot decode that reason, so they cannot show or locate such an incident. A flag beside `not_measured` would suit them, but would leave the false reason in the API.

**Tests.** `tests/gateway/test_origin_history.py`.
