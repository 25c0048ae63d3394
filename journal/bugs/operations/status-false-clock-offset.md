# `status` took a delay for a clock offset

Found by an independent tester (a model).

A status message delayed by a slow `fsync` looked like a late clock. The gateway now bounds when the
clock was read, between its last answered query and the arrival, and reports only a certain offset.
Cost: a recovering holder answers no query, so its late clock shows only once it serves.

Test: `test_delayed_status_is_not_a_clock_offset`.
