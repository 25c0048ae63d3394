# A flapping aggregator stopped all maps

**Found by** an independent tester (a model). One of two aggregators lost its connections every 0.9 s, and one frame blocked the log for 17 to 21 s.
With that aggregator down for good, maps were at most 1.8 s old.

**Cause.** A reconnected aggregator got its receivers back at once. Each loss took the quorum from the frames in flight, so a frame that needed longer than
the interval restarted forever. Repeated pauses beyond the timeout did the same.

**Fix.** When a frame restarts for the second time, an aggregator with two more losses than its peers in the last 10 s is demoted, and stays so across
reconnections while the losses continue. Maps were then at most 2.5 s old, and a backlog drained. Counting losses alone was rejected, because it also
demoted an aggregator whose pauses restarted no frame twice.

**Cost.** Its backups carry its receivers for up to 15 s after its last loss.

**Tests.** `test_flapping_aggregator_does_not_restart_long_frames_forever` in `tests/coordinator/test_lasting_defects.py`, and the one after it.
