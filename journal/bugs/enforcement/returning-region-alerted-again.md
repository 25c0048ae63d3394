# A recovered carrier alerted again when its region returned

**Found by.** An independent tester (a model).

**Symptom.** A carrier alerted in a recovered map. Its region was still missing from the first live maps, and it alerted
again when the region returned before the recovery had ended.

**Cause.** A live alert was compared with the replays' open runs only directly after an outage. Maps with an uncovered
region do not end a run either.

**Fix.** A live alert is omitted if a replay has an alerted run open on its channel, and no later live map has listed
that channel or covered every region. The replay raises the alert if the runs turn out to be separate.

**Cost.** In that case the alert waits for the recovery. Its incident does not. This affects one alert per channel and
outage at most.

**Tests.** `test_recovered_carrier_does_not_alert_again_when_its_region_returns` in `tests/gateway/test_incident_rules.py`.
Of random logs with outages and a region that comes and goes, 6 of 100 had an extra alert before, and none of 300 after.
