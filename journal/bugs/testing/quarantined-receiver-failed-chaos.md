# A quarantined receiver's failed disk failed `chaos`

**Found by** an independent tester (a model). A running cluster never counted as recovered, although the only receiver
that could not write was quarantined.

**Cause.** Quarantined receivers, and those of another recorder, were exempt from the check of states, but not of problems.

**Fix.** One predicate decides both. Problems are judged per receiver, not by the status lines that group receivers.
It costs nothing.

**Test.** `test_problem_of_a_quarantined_or_unfed_receiver_is_no_failure` in `tests/chaos/test_testbed.py`.
