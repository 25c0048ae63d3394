# A recovered call beside a hopper got several incidents

**Found by.** A developer (a model), in a comparison of random logs with and without outages. 22 of 100 had extra incidents.

**Symptom.** A TDMA call that started inside an outage got an incident for each of its first half seconds.

**Cause.** A slot whose alert was still undecided extended the held transmission only as unobserved frames do. Its incident could
therefore still be a hop, and took no further slots.

**Fix.** From attachments of version 5, such a slot also extends the transmission's listed frames. None of those logs has an extra
incident now. In one of 200 logs without calls, two hops on one channel that together just exceed 0.5 s now count as hops.

**Test.** `test_recovered_call_beside_a_hopper_has_one_incident` in `tests/gateway/test_recovery_equivalence.py`.
