# Stopped workers outlived a killed gateway

**Found by** a model, from a process that a test had left behind. On real processes, all three children of a gateway were stopped,
and the gateway was killed. They stayed, with their memory and open files. After SIGTERM none did.

**Cause.** A child's own thread watched for the parent's exit, and a stopped process runs no thread.

**Fix.** The kernel kills the child when the gateway ends, as it already did for the nodes under `up`. It has no cost.

**Test.** `test_stopped_child_does_not_outlive_a_killed_parent`.
