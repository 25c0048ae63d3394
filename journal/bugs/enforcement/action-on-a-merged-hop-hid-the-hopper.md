# Suppressing a merged hop hid the whole hopper

**Found by.** An independent tester (a model), by reading, and then through a gateway's API.

**Symptom.** A hop that an outage keeps on the air has its own incident. An officer lists it, recovery merges it into the hopping incident, and the
officer then suppresses the listed id. The hopping incident was suppressed.

**Cause.** The indexer handles that id correctly, and its test wrote the action directly to the log. But the route replaced every id with the
incident's current one, so that an alert's id would not be logged.

**Fix.** The route replaces only an id that no incident has had. The dashboard, which keeps showing the merged incident under the old address, sends
the id that it shows, and repeats an unconfirmed change with its first id. A draft note now follows its incident into a merge.

**Test.** `tests/gateway/test_merged_incident_actions.py`.
