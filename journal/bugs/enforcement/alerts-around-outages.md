# Alerts and incidents were wrong around recovered outages

**Found by.** Two independent testers (models).

**Symptom.** Of 916 emissions, up to 28 had no alert and 182 had several. A new carrier hid in an old
suppressed incident, and an intermittent emitter's incident split.

**Cause.** One detector took recovered maps in log order, which is not frame order, and was never reconciled
with the live one.

**Fix.** A replay takes an outage's maps in frame order from the live detector's state, and continues into the
live maps until both agree. A recovered map never joins two runs, so the rule is that a run alerts unless an
alert lies inside it. Incidents consist of spans, which lets them split, and a merged one leaves an alias.
Records before the first version 2 attachment keep the old rules. On 16 random logs of such records, both
releases gave the same 9,317 alerts and the same 3,107 incident ids.

**Rejected.** Waiting until an outage is complete withholds alerts for ever if a receiver never returns, so a
replay forks after 10 s. Stopping the hold time while frames await recovery avoids a transient second
incident, but hides a new emitter in a suppressed one.

**Cost.** A recovered alert can wait 10 s. With 14 unlicensed carriers the indexer took 20,000 in-memory maps
a second instead of 27,000, and 7,200 instead of 9,400 with four hopping channels more (one run each, on a
busy machine). The webhook can get an incident that is merged later.

**Tests.** `tests/gateway/test_recovery_order.py`, which also passed seeds 0 to 299, and
`tests/gateway/test_incident_rules.py`. The property test found five mistakes in the first version's splits
and merges, most when maps are recovered before the outage ends.

**Hops.** The 10 s window that recognizes a hopper no longer runs during an outage. It opened eight more
incidents after each long one.

**Later fixes.** [Hops](hop-at-outage-kept-an-incident.md), and [returning regions](returning-region-alerted-again.md).
