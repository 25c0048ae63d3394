# Area alerts and incidents were missed

**Found by.** An independent tester (a model).

**Symptom.** No alert 300 km from the area. One alert for two bursts in a second. One idle frame ended the
incident for good. A covering licence did not end it, and its removal raised no alert.

**Cause.** A shortcut skipped the fit if the receiver nearest to the area was among the strongest. An alert's
id allowed one per channel and record. A transmission with gaps had no open run. The emitter's position was
not kept.

**Fix.** Every segment on a channel with only area licences is located. Ids have an ordinal. Later reports on
a slotted transmission extend its incident. The detector keeps the position, and checks it whenever the
licences change.

**Cost.** One position fit per such segment, at most 28 a second, also in a rebuild.

**Tests.** The first four of `tests/gateway/test_licence_areas.py`.
