# The incident cursor outgrew a URL, and its bound gave wrong lists

**Found by.** An independent tester (a model).

**Symptom.** While an old outage awaited recovery, `incidents list` crashed after 20,000 of 27,876 incidents. With the
first fix, which kept at most 1,000 keys, a longer list omitted or repeated the incidents that recovery moved.

**Cause.** Recovered maps change the sort values of ended incidents, so the cursor held the key of every listed incident
after that outage.

**Fix.** The index keeps an ended incident's sort values from before each log record that changes them. Later pages sort
by the values at the first page's log position, which every gateway has. Only the incidents that were ongoing then are
listed by key.

**Cost.** One row of about 50 B per ended incident and record that changes it, kept for good.

**Tests.** `test_cursor_is_bounded_while_an_outage_awaits_recovery` and
`test_long_list_has_each_incident_once_across_a_recovery` in `tests/gateway/test_incident_rules.py`, and
`test_pages_list_each_incident_once_while_the_log_grows` in `tests/gateway/test_recovery_order.py`.
