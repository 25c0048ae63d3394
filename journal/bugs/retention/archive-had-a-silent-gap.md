# A gateway's archive had a gap that nothing reported

**Found by** an independent tester (a model). Gateway 0's archive was full for a while. Gateway 1's authorized the cuts, and gateway 0 then resumed at the oldest retained frame.
The manual said that nothing is removed during a failure.

**Cause.** One verified archive suffices for a cut. No map was lost, but an operator believed in two copies.

**Fix.** `status` names the gap until its files are copied in, and the manual says which gateway stops.

A gateway checks whenever the directory changes. Checking only after a cut left a deleted file unreported, as a second tester showed.

**Not changed.** Removal does not wait for every archive. A lost gateway would then stop it for good, and gateways have no links over which one could report its archive or refill another's.
So the tester's script, which expects both archives to be complete, still fails.

**Test.** `test_stream_ends_at_a_gap_unless_another_gateway_has_the_file`.
