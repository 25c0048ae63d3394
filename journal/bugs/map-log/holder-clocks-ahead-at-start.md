# Clocks that were ahead at a cold start closed future frames

**Found** by an independent tester (a model). With three of five holders' clocks 40 s ahead, 1,108
frames were published as `insufficient` before their end.

**Cause.** Until a live map confirmed the cluster's clock, nothing limited which frames could time out.
A first fix made the second-earliest holder's clock the limit, which failed with four or five ahead.

**Fix.** A frame must also have ended by half of the other clocks: the coordinator's, the aggregators'
and the connected receivers' (`aggregation/clocks.py`). A receiver reports the later of its clock and its
newest measurement, so a fleet that boots with late clocks follows its radios. Frames that 60% of the
radios have passed [need no clock](../scheduling/two-late-clocks-stopped-maps.md), so late clocks delay no map.

The run on real processes then showed a second bug: while the holders stayed ahead, each frame timed out at
its true end, before its measurements had arrived, so that live maps did not resume. The limit now leaves a
frame the usual 70% of the latency budget.

**Cost.** If most receivers have a late clock and no radio, a new leader's `insufficient` records wait
for the radios or the clocks. Each receiver repeats its `Health` every 10 s.

**No fix exists** if the holders' clocks and most other connected clocks are ahead together, such as all
servers on one wrong time source before any receiver connects: no node can then tell.

**Tests.** `tests/replication/test_wrong_settings.py`.
