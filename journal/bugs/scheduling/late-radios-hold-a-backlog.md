# Late radios kept a backlog of 10 ms frames from draining

**Found by** an independent tester (a model). 12 of 36 radios sent every frame 3 s late. After a 4 s pause of the holders, maps stayed
3.1 s old for as long as the test ran, and 424 frames of an earlier outage were not recovered.

**Cause.** Only 192 frames are in flight, so each opened 1.2 s late, as part of a backlog, and then waited 1.9 s for those radios.
The wait budget drained only while the oldest frame was overdue. That one was always in a later iteration, which the late radios
answered promptly. Recovery opens no frame while live ones are behind.

**Fix.** The budget also drains while any live frame of a backlog has a quorum and awaits a radio that is far behind.

**Cost.** A backlog stops waiting somewhat sooner for radios that resend slowly. Their receivers are then `late`.

**Test.** `test_backlog_drains_although_a_third_of_the_radios_keep_pace_3_s_late` in `tests/coordinator/test_lasting_defects.py`.
