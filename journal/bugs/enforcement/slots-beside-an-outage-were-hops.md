# A call's slots beside an outage counted as hops

**Found by.** A developer (a model), in a comparison of random logs with and without outages.

**Symptom.** Of 24 TDMA calls that started around the beginning of an outage, 8 left their first slots, and so their channels, in the
hopping incident.

**Cause.** A slot followed by an idle map is exactly what a hop looks like, and the live pass decided without the outage's maps.

**Fix.** If an outage begins within a held transmission's 0.1 s gap, the live pass hands it to the outage's replay. That replay also
runs if the frames get no map. On a real cluster, all 24 calls and the hopper then had their exact counts.

**Rejected.** Giving each such transmission an incident until the recovery opened five more per outage, at 100 hops a second.

**After the outage.** A call's last slots counted as hops in the same way. The live pass now withholds each hop that starts within 0.1 s
after an outage, until that outage is replayed or closed. It then joins the incident that has its channels, or else the hopping one.
A hop that opens the band's hopping incident is not withheld, so that the webhook is not delayed. That one can [still be a call's slot](slot-opens-a-hopping-incident.md).
Of 24 calls that ended around an outage's end on a real cluster, all had their exact counts, against 16 with release 0.5.0.

**Cost.** The hopping incident lacks 0.1 s of hops on each side while the outage awaits recovery. It applies from attachments of version 5.

**Open.** Of 300 random logs with calls beside a hopper, 23 still differ from the same log without outages, against 70 without
this second fix. With hops on random channels, 50 differ, against 86. One cause is a slot between two outages that are a few
frames apart. Letting a replay also give each hop to the incident that has its channels was tried, and
corrected 1 of the 23, but doubled the errors among 30 logs with close outages. It was not kept. `test_slots_between_two_close_outages_are_not_counted_as_hops` is expected to fail.

**Tests.** `test_first_slot_before_an_outage_is_not_counted_as_a_hop`, `test_last_slot_after_an_outage_is_not_counted_as_a_hop` and the two
tests of unrecovered outages in `tests/gateway/test_recovery_equivalence.py`.

**Fixed in 0.7.0**, in which [incidents are recomputed](../../decisions/enforcement/incidents-are-recomputed.md). Its expected failures are ordinary tests.
