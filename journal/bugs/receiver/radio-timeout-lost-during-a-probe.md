# A radio's timeout was not reported if it fell while tasks awaited a clock probe

**Found by** a tester (a model), by comparing the single answering path with the two that it replaced. It was never released.

**Cause.** Held tasks are classified again only in the step in which the radio becomes silent. No task is answered while a probe may
show measurements to be early, and that step still consumed the change. The tasks stayed `DELAYED` and never became `WAITING`.

**Fix.** The change is recorded only in a step that answers tasks.

**Test.** `test_timeout_of_the_radio_is_reported_after_the_probe_that_tasks_awaited` in `tests/receiver/test_silent_radio.py`.
