# The licences view missed a replacement that was saved while it loaded

**Found by** one CI failure: a search after "Replace all licences" showed no rows for 30 s.

**Cause.** Two faults met. The test waited for a cell that the check's table of examples has too, so it searched while the
change was in flight. The new view registered its callback only after its first answer. That answer predated the change, but
arrived after the change's own, which had refreshed the closed view. The gateway's read-your-writes order was correct.

**The same kind.** A late answer to a closed view moved the page's one form out of the open view. An older answer could replace a
newer list of licences, or a longer paged list. A receiver's or incident's action refreshed only the view that had started it.

**Fix.** `ChangeSender` announces every saved change, and views listen before their first request. Only the latest request renders.

**Tests.** The last two of `tests/gateway/test_dashboard_licences.py` hold the responses, and failed before the fix.
