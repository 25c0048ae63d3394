# `status` counted retired receivers

Found by an independent tester (a model).

It printed 32 of 32 with six unreachable, since it counted every connection. It now counts the roster's.

Test: `test_receivers_outside_the_roster_do_not_count_as_connected`.
