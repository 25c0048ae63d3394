# Archived time looked as if it had never been monitored

**Found by** an independent tester (a model), in Chromium after a truncation.

**How it showed.** Every screen said "No map is saved for that time", so incidents of that time could not be listed. A removed incident's waterfall link drew another time, as idle.
Export refused frames that the archive had, and the browser cached a 410. Errors named frames, which no field takes.

**Cause.** The parsers took `oldest_frame` for the log's start, the waterfall clamped its position to it, and Export asked `/v1/alerts` for its interval.

**Fix.** One function tells archived from unmonitored time. Intervals go to the gateway, whose 410 names a time and has `Cache-Control: no-store`. The waterfall keeps the link's time, and says why it is empty.

**Test.** `tests/gateway/test_dashboard_archive.py`.
