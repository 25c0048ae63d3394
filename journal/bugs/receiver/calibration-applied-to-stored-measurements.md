# A new `calibration_db` was applied to stored measurements

**Found by** an independent tester (a model). After a change of 20 dB during an outage, the earlier frames' maps stated a detection limit 20 dB too low, and the quiet levels were learned from them.

**Cause.** Every answer used the value that the present process had read.

**Fix.** The state file has each log's calibration, and another value starts another generation of files, as another matrix does. A first frame per value would be wrong after frames from a clock that was ahead.

**Cost.** A calibration counts against the 16 matrices that a receiver keeps. A log of an earlier release takes the value of its first start under this one.

**Test.** `test_stored_measurements_keep_their_calibration`.
