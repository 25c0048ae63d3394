# Upgrading the receivers first lost frames

**Found by** an independent tester (a model). 513 frames that all 32 receivers had acknowledged got no map.

**Cause.** Format 1 records list no unrecovered frames, so the first new coordinator told the receivers to
discard everything.

**Fix.** If the log ends with a format 1 `insufficient` record, the coordinator searches backwards for the
last map before it appends, and lists every later frame. No earlier frame can have a quorum: 60% discarded
theirs with that map. While 41 to 59% of the receivers are upgraded, 0.1.0 servers still make the others
discard. No newer node takes part in that, so the guide stops the 0.1.0 coordinators first. It used to say only
"servers before receivers", and another tester (a model) lost 32 and 42 frames by restarting the aggregators first.

**That remainder has no fix in newer code.** On real processes, 16 of 32 receivers were upgraded for 15 s under 0.1.0
servers, and 253 acknowledged frames got no map. With those 16 merely stopped, so that only 0.1.0 ran, 249 were lost.
0.1.0 saves such frames as `insufficient`, and its receivers overwrite them within two commits, which leaves under
60% of the measurements on any disk. New receivers could prevent that only by answering 0.1.0's fusion protocol. The
same run lost no frame with 0.2.0 servers, or with the servers upgraded first.

A later run examined the disks. Of 48 lost frames, 44 were on none of the 16 old receivers and 4 on one, so at most 17
of the 20 that a map needs remained. New holders cannot refuse those records: while the receivers go first, no new node has
a link to the old coordinator, holders or receivers.

**Cost.** The first map after such an upgrade waits for the search.

**Test.** `tests/migrations/test_unlisted_frames.py`. For the remainder, `test_overwritten_frames_are_absent_instead_of_read_from_reused_slots` reads an old
receiver's log from that run. The upgrade guide states the loss.
