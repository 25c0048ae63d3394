# `status` hid lagging and unverified holders

Found by an independent tester (a model).

Holders cut off from the coordinator were `serving`, so a rolling restart's next step stopped all maps.
The state came only from the holder's own flag. A holder over 2 s behind is now `recovering`, and one
that has not finished its first scrub is listed.

Tests: `test_lagging_holder_is_not_shown_as_serving`, `test_holder_is_listed_until_its_first_scrub_ends`.
