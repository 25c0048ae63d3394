# The incident cursor outgrew a URL

**Found by.** An independent tester (a model).

**Symptom.** While an old outage awaited recovery, `incidents list` crashed after 20,000 of 27,876 incidents.

**Cause.** The cursor held the key of every listed incident after that outage.

**Fix.** Past 1,000 keys, a sort position replaces those of ended incidents.

**Cost (open).** From then on, an ended incident that a recovery moves between two pages can be omitted or repeated.

**Tests.** `test_cursor_is_bounded_while_an_outage_awaits_recovery` and the expected failure
`test_long_list_has_each_incident_once_across_a_recovery` in `tests/gateway/test_incident_rules.py`.
