# Upgrading the receivers first lost frames

**Found by** an independent tester (a model). 513 frames that all 32 receivers had acknowledged got no map.

**Cause.** Format 1 records list no unrecovered frames, so the first new coordinator told the receivers to
discard everything.

**Fix.** If the log ends with a format 1 `insufficient` record, the coordinator searches backwards for the
last map before it appends, and lists every later frame. No earlier frame can have a quorum: 60% discarded
theirs with that map. While 41 to 59% of the receivers are upgraded, 0.1.0 servers still make the others
discard. No newer node takes part in that, so the guide stops the servers first.

**Cost.** The first map after such an upgrade waits for the search.

**Test.** `test_frames_after_the_last_map_of_a_format_1_log_are_recovered` in
`tests/coordinator/test_backfill.py`.
