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

**Open.** `test_first_slot_before_an_outage_is_not_counted_as_a_hop` shows that part, and is expected to fail. A lone slot
followed by an idle map is exactly what a hop looks like. A fix must either take it out of the hopping incident later, which
keeps no list of its hops, or give every hop just before an outage an incident until the recovery.

The second was tried: a held transmission stayed undecided if an outage began within its 0.1 s gap. With 100 hops a second, one
outage then opened five more incidents, each of which the webhook would deliver. Two passing tests got a second incident for one
call, and this one still failed. That is worse than one hop too many in a count, so it was not kept.

**Tests.** `tests/gateway/test_recovery_equivalence.py`, and `test_hop_at_the_start_of_an_outage_ends_up_in_the_hopping_incident`
in `tests/gateway/test_incident_rules.py`. On 120 random logs with attachments of release 0.3.0, that release and this
one gave the same 17,733 alerts and 1,542 incidents.
