# The check before archiving passed while frames could still be recovered

**Found by** an independent tester (a model). Five of 36 sites were cut off, and the radios stopped in two groups, 8 s
apart. The archive had no map for about 70 frames that 24 receivers had acknowledged.

**Cause.** The guide accepted one open range, that of the stopped radios. Frames that await a disconnected receiver are
adjacent to it, and merge with it.

**Fix.** The guide also waits until every receiver is connected and the range's start no longer moves.

**Test.** `test_archive_has_the_frames_that_awaited_disconnected_receivers` follows the guide on real processes. It waits for the
range's final start instead of a minute.
