# A live waterfall with a long span omitted new emissions for hours

**Found by** an independent tester (a model). At 30 days, a new carrier was still invisible after 45 s, under a `LIVE` header.

**Cause.** The grid expired after one row's duration, which was 5 hours, although its newest row was incomplete.

**Fix.** It expires after at most 10 s.

**Cost.** Each such page sends one query of up to about 0.5 s every 10 s.

**Test.** `test_live_waterfall_is_reloaded_before_its_newest_row_ends` in `tests/gateway/test_dashboard_currency.py`.
