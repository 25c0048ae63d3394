# Runs of unproven frames took in other measurements, and lost their evidence

**Found by** an independent tester (a model), with fresh seeds of `test_time_labels.py` and with jittered arrivals. Fixed before 0.7.0 was released.

| Symptom | Cause | Fix |
|---|---|---|
| During an outage a radio stepped 5 s ahead, was corrected, and stepped again. The 361 correct, acknowledged frames between became `invalid` | Runs with equal offsets were merged across any gap | No run is extended across stored measurements, except for up to 0.1 s inside a backlog |
| An early measurement became proven after a suspension | A new link's backlog replaced the evidence of every frame in its range, also where its own measurement was refused as `conflict` | Only a stored measurement replaces a frame's evidence. A backlog adds a run, and both must be proven |
| With 0 to 100 ms of jitter for 10 minutes after a boot without the cluster, 36,228 of 59,999 correct frames stayed unproven | Beyond 256 runs, a merge dropped the offsets | A run takes in the next one if that has a lower offset, which is proven whenever the first is. Offsets are dropped only if no such pair exists |
| In an outage of any age, a frame that seemed early waited a link timeout, and each new link restarted that wait | The receiver awaited a probe that no node could answer | Nothing is deferred once the cluster has been silent for a link timeout |
| A measurement that awaited a probe could be stored under the next matrix | The check of a matrix change counted only stored measurements | It counts deferred ones too |

**Found with it, and [fixed later](suspension-proved-early-frames.md).** In 7 of 2,400 seeds of `test_no_early_measurement_is_proven_and_no_correct_one_is_lost` (5000 to 7399), early frames passed as proven.
Two are suspensions that equal the lead. In five, 2 to 10 frames arrived just before a suspension, also with the cluster up. One frame
there always equals the start of a backlog.

**Tests.** `test_correct_frames_between_two_equal_steps_stay_valid`, `test_backlog_does_not_prove_the_early_measurements_that_it_conflicts_with`,
`test_jitter_beyond_the_run_limit_leaves_nothing_unproven`, `test_frame_that_seems_early_is_acknowledged_with_the_next_commit_during_an_outage`,
`test_matrix_cannot_change_while_a_measurement_awaits_a_probe`.
