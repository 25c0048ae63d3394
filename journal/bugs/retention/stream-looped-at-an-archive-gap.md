# `watch` reconnected for ever at a gap in the archive

**Found by** an independent tester (a model). It stopped up to 500 maps before the gap, and printed nothing more.

**Cause.** A chunk failed as a whole, and the stream ended without a cause. Each reconnection repeats the last map, so it got status 200, which reset the client's timeout.

**Fix.** A chunk ends at the first unreadable frame. The stream then ends with the status and the error's body as a comment, which the client treats like that response.
Only a new event or a normal end resets its timeout.

**Tests.** `test_stream_ends_at_a_gap_unless_another_gateway_has_the_file`, `test_damaged_file_is_named_and_exported_from_another_gateway`.
