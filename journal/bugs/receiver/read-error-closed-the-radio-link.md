# A read error during a resend locked the radio out

**Found by** a tester (a model), after a developer (a model) had noticed the uncaught error by reading. During an outage, a radio
redialled and resent a frame whose sector had become unreadable. None of its later measurements was acknowledged.

**Cause.** A read error after the start is meant to end the process, since only a start can index a log around a bad sector
(`unreadable-sector-stopped-receiver.md`). But a resend is compared with the log while its message is being delivered, and there the
transport takes every `OSError` for an error of the link. It closed the link, and the radio resent the same frame on the next one.

**Fix.** The log raises `LogReadError`, which is not an `OSError`, for every read of an indexed slot. The process exits, and the next
one writes the resent measurement to another file.

**Cost.** One restart, as for a read error during a recovery.

**Test.** `tests/receiver/test_read_error.py`.
