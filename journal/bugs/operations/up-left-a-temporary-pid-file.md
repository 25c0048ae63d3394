# `up` could leave a temporary file in `run/`

**Found by** a model, when `test_node_that_crashes_during_startup_is_restarted` failed once.

**Cause.** The signal that stops a monitor can arrive while it replaces a pid file, before the temporary one is removed.

**Fix.** `up` removes such files together with the pid files. It has no cost.

**Test.** `test_temporary_pid_file_of_an_interrupted_monitor_is_removed`.
