# A change that was retried after a truncation was saved twice

**Found by** an independent tester (a model). A quarantine, retried with its id after a cut and a leader change, undid a later release. `/v1/changes` hid the second copy.

**Cause.** The gateway searched for the id from the cut on, but vouched for the log from the client's frame on.

**Fix.** The part before the cut is searched in the index, which keeps every change's id. A cut during the search gives status 503.

**Cost.** Such a retry needs an index that has reached the cut.

**Test.** `test_retry_of_a_change_before_the_cut_saves_nothing`.
