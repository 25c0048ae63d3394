# An open-ended alert page skipped live alerts

**Found by.** A tester (a model), as an unconfirmed lead.

**Cause.** The route cut the interval at the log's end, and the worker then read a newer index. A recovered alert whose map lay in the interval was listed although its log position did not.
If it became the cursor, the next page, with a later end, started after the live alerts in between. Likewise, a gateway that was behind a cursor returned an empty last page of alerts or emissions.

**Fix.** A page of an interval that is not completely saved ends at that log position. A request with a cursor waits for the index to reach it, or gets status 503.

**Tests.** `tests/gateway/test_alert_pages.py`.
