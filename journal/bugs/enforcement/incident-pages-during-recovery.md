# Incident pages omitted and repeated incidents during a recovery

**Found by.** An independent tester (a model).

**Symptom.** With a recovery between two pages, three incidents were listed as two, or as five.

**Cause.** The cursor took every start, and every sort value of an ended incident, as final. Recovered maps
change both.

**Fix.** Only an incident whose hold ended before the first outage that awaits recovery is final. The cursor
lists the others by key.

**Cost.** The cursor grows by a few bytes for each listed incident that is ongoing or follows such an outage, in
every sort. [A later fix](incident-cursor-exceeded-url-limit.md) replaced this.

**Test.** `test_pages_list_each_incident_once_across_a_recovery` in `tests/gateway/test_incident_rules.py`.
