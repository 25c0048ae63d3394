# Recovery split an area incident whose carrier faded for one frame

**Found by.** An independent tester (a model).

**Symptom.** An acknowledged incident ended at the fade. Its carrier got a `new` one without an alert.

**Cause.** Recovered maps have no levels, so the resumed run counted as licensed, and its channel as idle.

**Fix.** In a replay, a channel is not idle while it has a run whose licence depends on the position.

**Cost.** The licensee's own use of the channel in an outage also keeps the incident whole. Such a run raises
no alert, and its recovered frames are not in `active_frame_count`.

**Test.** `test_recovery_splits_an_incident_only_if_its_channel_was_idle` in `tests/gateway/test_licence_areas.py`.
