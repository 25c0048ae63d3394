# Thousands of open ranges filled the log early, and slowed each commit

**Found by** an independent tester (a model). A log of 5,000 refused at 4,565 open frames. In process, a commit took 377 ms at 200,000 open ranges.

**Cause.** The coordinator's pages cycle through 256 ranges each, so a receiver learned of a new map a whole cycle late. Each commit visited every closed range.

**Fix.** Every second page has the frames that no page has had yet. A commit visits only the ranges that have closed, and the frames that were written, since the last.

**Cost.** Four pages a second instead of two, while over 256 ranges are open.

**Tests.** `test_new_maps_are_announced_within_a_second_beside_thousands_of_open_ranges`, `test_commit_visits_only_the_ranges_that_have_closed_since_the_last`.
