# A hop at either end of an outage kept an incident of its own

**Found by.** An independent tester (a model). A comparison of random logs with and without outages found the variants.

**Symptom.** After a complete recovery, a hopper had one or two extra incidents per outage, in 99 of 100 random logs.

**Cause.** A held transmission whose end was unobserved counted as a carrier, and nothing revised that. A replay that
ended released what it held early. A later hop joined an incident that only the outage had kept open, and stayed behind
when that was split. A call's recovered slots counted as hops while their alerts were undecided.

**Fix.** A replay gets copies of the held transmissions, and holds each for its full time. One that proves a hop moves its
incident into the hopping one. An incident that recovered maps can still remove takes no hops.

**Rejected.** Holding the transmission through the outage would hide a new carrier, and stop the webhook, for as long.

**Cost.** Until the recovery the extra incident exists, and the webhook gets it. One whose state an officer has set stays.
The hopping incident can count a part of under 0.5 s of another transmission, if an outage cuts it off. With a hopper
that reuses 27 channels at random, that changed a start, an end or a count in 43 of 150 logs. None had an extra incident.

[slots-beside-an-outage-were-hops.md](slots-beside-an-outage-were-hops.md) has a later fix for such parts.

**Tests.** `tests/gateway/test_recovery_equivalence.py`, and `test_hop_at_the_start_of_an_outage_ends_up_in_the_hopping_incident`
in `tests/gateway/test_incident_rules.py`. On 120 random logs with attachments of release 0.3.0, that release and this
one gave the same 17,733 alerts and 1,542 incidents.
