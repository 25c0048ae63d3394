# An answer belongs to its input, and a draft to its subject

**Problem.** A tester (a model) downloaded the previous interval after editing Export's fields, lost a note by looking at the waterfall,
saved an action twice with Enter, and stopped all maps with one quarantine. Each was reproduced in Chromium, and each could occur on other screens.

| Kind | Kept | Rejected, without being built |
|---|---|---|
| A stale answer or action | Every query's answer is `inert` while a field differs from the answered one. An action's outcome is removed at the next edit | Export reads the fields at the click: the title would disagree with the file, and CSV, Print and Quarantine had the same bug. A query per keystroke: reports can take a minute |
| A lost draft | `sessionStorage`, by incident or receiver, deleted at the save or at sign-out | Keeping the form's element: a reload loses it. The URL: a shared link would carry the note |
| A repeated action | Any saved action disables its button until a field is selected | The earlier rule did so only if a text had been cleared, which missed Acknowledge and Release |
| A harmful action | A dialog with Cancel focused, from a fleet report requested at the click | The panel's numbers: up to 2 s old, or held. Asking every time: it teaches users to confirm unread. A refusal by the coordinator: excluding a compromised receiver can be worth an outage |

**Found only on a real cluster.** The fleet printed the code `invalid_values` after its description, since the mock coordinator reports no radio fault. A pointer event before
the plot's first layout threw an exception.

**A receiver's history** is paged by links with a time, newest first, so a page survives refreshes and can be shared. Its roster changes have their own
route, because `/v1/changes` ends after 1,000. That route scans the changes and needs no new table.

**Test.** `tests/gateway/test_dashboard_forms.py` and `test_dashboard_fleet.py`.
