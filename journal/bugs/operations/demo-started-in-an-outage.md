# The first maps of `demo` and `replay` were `insufficient` on a busy machine

**Found by** the developers (models): the demo's test failed once on shared cores, and a `replay` test failed on two cores,
where its first frames had no map.

**Cause.** Until the radios start, the cluster is in an outage. A frame then waited only 0.14 s for receivers that were not
known to be sending, or were stalled. `replay` stops the cluster before it would print a recovered map.

**Fix.** A receiver reports whether its radio is connected. If such receivers can complete a quorum, a frame waits for the whole
`insufficient_timeout_ms`, as at any other time. Frames still wait concurrently.

**Evidence.** With every receiver paused for 0.28 s of each 0.4 s, 2 of 10 replays began with `insufficient` maps before, and none of 10 afterwards.

**What failed.** Running the demo's radios for 0.5 s before its first map hid the bug there, and could not help `replay`. That is removed.

**Cost.** While connected radios send nothing, `insufficient` records take 0.5 s instead of 0.16 s.

**Tests.** `test_first_frames_of_idle_radios_outlast_a_pause_of_their_receivers` in `tests/coordinator/test_lasting_defects.py`,
and `test_health_reports_the_radios_link` in `tests/receiver/test_answers.py`.
