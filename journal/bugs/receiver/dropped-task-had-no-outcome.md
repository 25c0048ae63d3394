# A full queue dropped tasks without an outcome

**Found by** a developer (a model), by reading. A frame whose quorum needed those receivers stayed open for 12 rounds, about 2.6 s.

**Cause.** Beyond 2,048 tasks or 512 KiB of queries, the oldest tasks were removed silently. The coordinator awaits a responsive receiver that has reported no outcome.

**Fix.** A dropped task without an outcome, or with `IMMINENT`, is reported as `DELAYED`. A live frame then closes at its usual timeout, and recovery asks again.

**Test.** `test_dropped_tasks_are_reported_as_delayed`.
