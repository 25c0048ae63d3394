# `chaos` reported true `late` exclusions as false

**Found by** an independent tester (a model). `chaos --fault random --seed 41 --scenario faulty --receivers 40 --channels 512
--frame-period-ms 40 --duration 120` reported "falsely late 4", and 5 in a second run.

**Cause.** The record of faults was wrong. A receiver was frozen for 6 s, but one of the schedule's 50 ms pauses chose it too, and
resumed it after 3 s. It reconnected, and was rightly `late` in its next pause. A kill also ends a freeze.

**Fix.** A recorded freeze ends when the node is resumed or killed. The injected faults and the limits are unchanged.
The shorter outages excuse fewer `offline` exclusions. It has no cost.

**Test.** `test_recorded_freeze_ends_when_another_fault_resumes_the_node` in `tests/chaos/test_injection.py`.
