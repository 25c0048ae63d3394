# `chaos` ignored a failed re-read of a holder's recovered maps

**Found by** an independent tester (a model). A holder's writes failed after the run's last frame, but before 77 recovered
maps were saved. Its re-read failed, and no check reported it.

**Cause.** The read only logged its error, and the checker requires maps only up to the run's last frame.

**Fix.** A re-read that does not reach the last recovered map's record fails the run. It costs nothing.

**Test.** `tests/chaos/test_runner.py`.
