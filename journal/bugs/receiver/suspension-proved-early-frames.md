# A suspension let early frames pass as proven

**Found by** an independent tester (a model), in 7 of 2,400 random histories ([the symptoms](runs-took-other-frames.md)).

**Cause.** The monotonic clock stops in a suspension. An early frame before it then looks like the start of a backlog, or like a punctual frame if the suspension equals the lead.

**Fix.** The wall clock does not stop. If it leaps over 0.1 s ahead of the monotonic one, every earlier unproven arrival loses its time, and can never be proven. A forward step by NTP looks the same, and gets the same answer.
The state file has the last offset, so a later process sees the leap too. None of the 2,400 histories fails now.

Leaving the start of every backlog unproven was rejected: a suspension can lie anywhere in a backlog, and every restart during an outage has one.

**No fix exists for a pause that no local clock shows,** as of a virtual machine whose guest is not told. With a lead equal to the pause and a correction, its observations are those of every ordinary boot during an outage.

**Cost.** Measurements that await their proof at a suspension or a forward step stay unproven. **Tests.** `tests/receiver/test_suspension.py`, `test_early_frame_just_before_a_suspension_is_not_proven_by_the_backlog_after_it`.
