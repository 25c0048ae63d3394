# A receiver could not start on a read-only file system

**Found by** an independent tester (a model). After `remount,ro` the receiver exited at every start, and 100 of 100 frames that needed it had no map.

**Cause.** The constructor opened every existing file for writing, outside the handling of unreadable files.

**Fix.** A read opens a file read-only, and a failed open is a failed read or write. A failed sync no longer fails the first read, since ext4 refuses it after an error.
Such content may be in memory only, so it is served, but a resend is acknowledged only once a sync has succeeded.

**Cost.** One more descriptor per written file. **Tests.** `tests/receiver/test_failing_disk.py`.
