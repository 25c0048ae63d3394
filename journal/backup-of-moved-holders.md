# `backup` trusted the stale databases of moved holders

**Found** by an independent tester (a model), by reading the code. A test then showed an incomplete
backup succeeding.

**Cause.** Any three local databases counted as a majority, and no gateway was asked.

**Fix.** `backup` always asks a gateway, which adds 2 s on a stopped cluster. Without an answer,
only holders that share a configured host count together. A majority that has moved to one other
host still counts, so delete the data of a holder that moves.

**Test.** `test_databases_of_moved_holders_are_no_majority`.
