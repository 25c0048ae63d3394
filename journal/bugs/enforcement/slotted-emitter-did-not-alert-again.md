# A TDMA emitter outside its area did not alert when its covering licence ended

**Found by.** An independent tester (a model).

**Symptom.** After the removal of the licence, the emitter had an incident without an alert. After an expiry, even a
carrier's new incident started in the licensed time.

**Cause.** Only an open run was checked against new licences, so later reports on a slotted transmission counted as the
old violation. The start of a violation considered new tables, but not validity dates.

**Fix.** Each violating report is checked against every table and validity period since the transmission's last known
violation. If one covered the position, a new violation starts at its end.

**Cost.** One area test per such table or period.

**Test.** `test_transmission_alerts_again_from_the_end_of_its_covering_licence` in `tests/gateway/test_licence_areas.py`.
