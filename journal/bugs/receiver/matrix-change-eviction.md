# A new matrix lost the frames that awaited recovery

**Found by.** An independent tester (a model). 17 radios restarted with new matrices during an
outage, and all 124 of its frames closed without a map. Measurements of the new matrix for open
frames got `frame_closed`.

**Cause.** A receiver had one matrix and one log. Loading another matrix closed every saved frame
locally.

**Fix.** `receiver/store.py` keeps a pair of files per matrix until its last measurement is closed,
and answers each frame with its own matrix. `Health` gives the coordinator the old fingerprints by
frame. The ring for levels, which kept the old matrix's measurements, is cleared. Refusing the
matrix until recovery was rejected: receivers that never return would block the radio for good.

**Cost.** About 3 MB of memory and 1 MB of disk per retained matrix. A 17th is refused.

**Tests.** `test_each_frame_is_answered_with_the_matrix_that_measured_it`,
`test_new_matrix_measures_frames_that_await_recovery`.
