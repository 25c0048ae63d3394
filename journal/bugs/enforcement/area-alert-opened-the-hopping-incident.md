# An area alert opened the hopping incident, and its own had no alert

**Found by.** An independent tester (a model), with the `bursts` scenario and area licences.

**Symptom.** 8 of 77 incidents had no alert. Neither the incident nor its evidence said that the emitter was outside its area.
Another tester saw an area alert after a failover whose `emission_id` named no emission.

**Cause.** A report locates only its own window. If that held under 0.5 s of a burst, and the next report had no position, the claimed part was taken for a hop.
The rest opened an incident, but was the same transmission, so it did not alert. A new coordinator does not know when a transmission began.

**Fix.** The indexer measures the whole transmission in the maps, and marks a brief claim of a longer one, which is then no hop. An area alert takes its start from the open emission.
Incidents have `outside_licence_area`. In 75 s of `bursts` on 40 receivers, 4 of 490 incidents had no alert before, and 0 of 542 after.

Both rules change ids, which a rebuild must issue as before. So they apply from the first licence table that this release loads, which has `grouping_version` 2.

A tester (a model) then loaded a table during a rolling upgrade, and the two gateways kept 99 and 89 incidents. So a table now gets version 1 while the coordinator reports a gateway of another release.
If a gateway of 1.0.0 has still indexed area claims under version 2, its index is rebuilt at its upgrade.

| Rejected | Why |
|---|---|
| Resolving the alert differently, without regrouping | The incident would still count no alert, and its evidence would lack the burst's start |
| Following the run in the grouping pass | Its state has no run's start, so a located tail would stay a hop |
| A marker that a new gateway saves when it starts | In a rolling upgrade the old gateway would ignore it, and keep other ids |

**Cost.** A report with a brief claim reads up to 1.5 s of maps more. A weak emitter that the maps list only in fragments is still grouped as hops.
An alert whose emission ended before its report keeps the new coordinator's start.

**Tests.** `tests/gateway/test_area_hops.py`.
