# One unreadable sector stopped a receiver for good

**Found by.** A tester (a model), by reading. The receiver exited with `EIO` at every start.

**Cause.** Every read error ended the process, because treating it as damage discards data that may be intact. A
read that ended short before the bad sector was even taken for the end of the file.

**Fix.** A log with a read error is indexed page by page and never written, and new measurements go to other files.
For frames from before its start that it does not find, the receiver claims neither a measurement nor the lack of
one, so none closes on its word. A thread retries the reads. An unreadable matrix is requested from the radio again,
and an unreadable state file is replaced from the other copy.

**Cost.** A read error after the start still restarts the process once. A frame whose quorum needs the lost
measurement awaits recovery until an operator empties that receiver's disk. The start still fails if both state
files, or a log of release 0.1.0, are unreadable.

**Tests.** `tests/receiver/test_restart.py`.
