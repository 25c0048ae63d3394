# A receiver without a matrix was listed as offline

**Found by.** A tester (a model). A running receiver whose radio had never connected was `offline` in every map, and
disconnected in `fleet`.

**Cause.** Coordinators counted a receiver as connected only once it had a matrix, and it ignored tasks until then.

**Fix.** It is connected, and answers like any receiver with an absent radio, so it is `no_measurement`. If it has a
log whose matrix is damaged, it is `late` for the frames from before its start, which it may have acknowledged.

**Cost.** `connected_receiver_count` includes such receivers.

**Tests.** `test_receiver_without_a_matrix_has_no_measurement`,
`test_measurement_that_missed_a_map_is_refused_after_a_restart`.
