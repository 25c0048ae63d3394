# `status` advised a restore during a partition

Found by an independent tester (a model).

A gateway cut off from three holders took them for down. It now claims a stall only if the holders
that report `recovering` rule out a majority, and never advises a restore.

Test: `test_unreachable_majority_is_not_taken_for_an_outage`.
