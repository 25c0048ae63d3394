# In an overload, 512 frames were in flight behind one slow receiver

**Found by** the simulator, with a tenth of the uplinks' capacity. 1.1.0 failed 2 of 70 such seeds, and a development build 5.

**Cause.** The completion limit applied only while the median receiver had recently queued. Frames that all await one slow receiver cause no queue, so the limit lapsed, and the window filled with frames that were then released together.

**Fix.** The queueing's peak falls with completed frames, not with time. None of 60 seeds then failed that check. Two failed the one on participation, with 94 and 98%, as two of 70 do on 1.1.0 with 98.5%.
In the one that was traced, a receiver's uplink was 3 s behind while its peers were prompt, so the backlog stopped awaiting it.

**Test.** `test_overload_ends_only_when_frames_complete_without_queueing` in `tests/coordinator/test_window.py`.
