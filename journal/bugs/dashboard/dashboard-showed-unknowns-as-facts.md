# The dashboard showed unknown answers as facts

**Found** by an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| "None" for licences and alerts before the first licence table | The answers did not say whether a table was in force | The dashboard reads the first table's frame from `/v1/changes` |
| From "now" to "-1m" listed the whole log | "now" and an empty start both parsed as null | A start of "now" is the latest map's time |
| With holders paused, a dead receiver was contributing and regions showed 100% | The last map passed for the present | The fleet view masks what the gateway cannot know, and live lists say "Not live" |
| The header stayed `live` with the gateway paused | It was drawn only when a poll ended | It is drawn every 250 ms |

**Cost.** Two more requests per page load. `/v1/changes` lists 1,000 changes, so beyond those an empty
answer from before the earliest listed table is "Unknown" even if a table was in force.

**Test.** `tests/gateway/test_dashboard_currency.py`.
