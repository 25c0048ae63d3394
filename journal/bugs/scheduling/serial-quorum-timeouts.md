# Frames without a quorum timed out one after another

**Found by** an independent tester (a model). With 30% of the receivers down, a 1 s dropout of six radios
stopped all maps for 50 s.

**Cause.** While a quorum of radios was sending, the timer restarted for each frame, even if those radios had
already said that they skipped it.

**Fix.** Each frame's timeout runs from its own first query. A receiver that has caused one timeout causes no
other until it is back. The first map after that dropout now took 0.14 s.

**Cost.** A frame may become `insufficient` just before an absent receiver returns. It then gets a recovered
map.

**Test.** In `tests/coordinator/test_lasting_defects.py`: `test_frames_without_a_quorum_share_one_timeout`.
