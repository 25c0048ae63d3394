# A long tick made a healthy cluster fall behind

**Found by** an independent tester (a model). With 10 ms frames and `tick_period_ms = 400`, maps were 9.7 s late after 40 s.

**Cause.** A tick carried at most 64 tasks, however many frames it covered.

**Fix.** The remaining tasks follow in further messages, 20 ms apart. A tick of over 32 frames is refused, because four
iterations of those would fill most of the window of unfinished frames. Such a tick could not keep pace before either.

**Cost.** None at the default tick.

**Tests.** `test_maps_keep_pace_with_more_tasks_per_tick_than_a_message_holds` in
`tests/coordinator/test_lasting_defects.py`, and the refusal in `tests/cluster/test_configuration.py`.
