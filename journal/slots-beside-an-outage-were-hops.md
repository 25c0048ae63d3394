# A call's first slots before an outage counted as hops

**Found by.** A developer (a model), in a comparison of random logs with and without outages.

**Symptom.** Of 24 TDMA calls that started around the beginning of an outage, 8 left their first slots, and so their channels, in the
hopping incident.

**Cause.** A slot followed by an idle map is exactly what a hop looks like, and the live pass decided without the outage's maps.

**Fix.** If an outage begins within a held transmission's 0.1 s gap, the live pass hands it to the outage's replay. That replay also
runs if the frames get no map. On a real cluster, all 24 calls and the hopper then had their exact counts.

**Rejected.** Giving each such transmission an incident until the recovery opened five more per outage, at 100 hops a second.

**Cost.** The hopping incident lacks the last 0.1 s of hops while the outage awaits recovery. It applies from attachments of version 5.

**Open.** Parts of under 0.5 s elsewhere beside an outage, such as a call's last slot just after it, can still count as hops. The live
pass would have to withhold every hop in the first 0.5 s after an outage, and each replay would have to match them with runs that it has
already counted. That was not built. With calls beside a hopper, 27 of 100 random logs still differ in a count, an end or the hopping
incident's channels, against 59 before. `test_last_slot_after_an_outage_is_not_counted_as_a_hop` is expected to fail.

**Tests.** `test_first_slot_before_an_outage_is_not_counted_as_a_hop` and `test_hop_before_an_unrecovered_outage_is_counted` in
`tests/gateway/test_recovery_equivalence.py`.
