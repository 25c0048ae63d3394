# `replay` hung after a monitor process was killed

**Found by** an independent tester (a model). After SIGKILL of the holders' monitor, `replay` printed no more maps and did not exit.

**Cause.** The monitors were checked only until the cluster was ready, and the subscriber then retried forever. `demo` and `bench` shared that loop.

**Fix.** All three check the monitors before each map, and on SIGCHLD while they wait for one. They exit with the cause. Unlike `up`, they do not
replace the monitor, because they cannot tell its death from a node that failed to start.

**Cost.** A few system calls per map in the subscriber.

**Test.** `test_replay_fails_if_a_monitor_process_is_killed` in `tests/cli/test_temporary_clusters.py`.
