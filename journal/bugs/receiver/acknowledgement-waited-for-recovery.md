# A returning radio's acknowledgements waited for recovery to reach their frames

**Found by** an independent tester (a model). 16 of 40 radios were cut off for 50 s, and another dropped every second frame. Afterwards
7,808 acknowledgements took over 3 s, and up to 15 s, while maps were on time.

**Cause.** Each recovery pass asked for the single open frames, got "absent", and postponed them. Only the next task for a frame told the
receiver that no map would use its answer.

**Fix.** `OpenFrames` also says that the answers to earlier tasks are obsolete, except in the range that is being recovered. "Earlier" is
by the log's saved end, which each request carries, so the statement stays true if it is delayed or overtaken.

**Cost.** Two more fields in that message. It lists 256 ranges every 0.5 s, so with over about 500 open ranges some answers still took over
2 s (`acknowledgement-waits-for-announcement.md`).

**Tests.** `test_measurement_is_acknowledged_once_its_frames_recovery_is_postponed` and
`test_announcement_keeps_the_answers_of_pending_jobs_and_results_valid`.
