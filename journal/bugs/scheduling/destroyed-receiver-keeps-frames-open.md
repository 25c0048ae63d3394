# A destroyed receiver kept frames open for good

**Found by.** An independent tester (a model). 20 of 34 receivers had stored an outage that filled their
logs, and a possible 21st never returned. The logs stayed full, so a later outage was not acknowledged.
A receiver that was retired because its key was stolen also kept answering for earlier frames.

**Cause.** `classify_shortfall` closes a frame only on proof that it can have no quorum. No node can tell a
destroyed receiver from an unreachable one, and operators had no way to say which it is.

**Fix.** A retired receiver can be quarantined, which was an error before. Every later record lists it, and
recovery treats it as quarantined in each frame's own roster. Results that were computed without that quarantine
and are not yet in a record are dropped. `roster add` ends it.

Retirement alone cannot be the proof: operators retire unreachable receivers to resume maps, and those may
return (`recovery-used-later-roster.md`). Closing frames when the logs fill would evict acknowledged
measurements (`full-log-eviction.md`).

**Cost.** One more record field, and a second command for the operator.

**Open until 0.7.0**, which added a separate command (`roster-discard.md`). If the operator was wrong, and the receiver returns with its disk, the frames that needed it stay closed. No fix exists
that also frees the logs: until it returns, the cluster sees the same as if it were destroyed, and freeing the logs deletes the
other measurements of those frames. With a stolen key, its answers cannot be told from the thief's either.
The two tests below have the same events until the return, and a saved record's `closed` is final, so both cannot pass.

Closing the frames only once the logs need their space would save some of them. But until then they would count as awaiting recovery,
which may be for good, and [retention](../../../docs/upgrade.md) waits for that count to reach zero. Operators would need a further command that
closes them at once, with the same risk. An operator who expects the receiver back already gets the deferral, by retiring it only.

**Tests.** `test_frames_that_need_a_destroyed_receiver_can_be_closed`,
`test_retired_receiver_contributes_to_no_map_saved_after_its_quarantine`.
It failed until then: `test_frames_get_maps_if_a_retired_and_quarantined_receiver_returns_with_its_disk`.
