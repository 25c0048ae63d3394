# A dashboard retry saved twice, or claimed to have saved

**Found by** independent testers (models).

| How it showed | Cause | Fix |
|---|---|---|
| A retry after a reload saved a note twice | The change's id was in the page's memory | It is in the tab's session storage, with a hash of the body |
| A repeated Quarantine said "Saved" while the receiver was released | The lost attempt had been saved, and someone had undone it. The gateway answered with that attempt | If the answer's frame precedes the request, the form says when it was saved, and that it was not saved again |
| A second press on Suppress made a timed suppression unlimited | The first press had cleared the duration | The button that cleared a field is inactive until the user enters a field |

**Cost.** A repeat also requests `/readyz`. The gateway searches the log from the first attempt, so a repeat many hours
later is slow. A new tab starts a new change.

**Tests.** In `tests/gateway/test_dashboard_forms.py`: `test_note_repeated_after_a_reload_is_saved_once`,
`test_repeat_of_a_saved_and_undone_action_is_not_called_saved` and `test_second_press_does_not_submit_the_cleared_fields`.
