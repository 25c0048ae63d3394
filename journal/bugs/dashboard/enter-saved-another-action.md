# Enter in the dashboard saved another action than the one meant

**Found** by an independent tester (a model). Enter after typing a suppression's duration or a note
saved `acknowledge`, which also ends a suppression. Enter after a reason quarantined the receiver
again, and the reason stayed in the field for the next action.

**Cause.** A browser submits a form through its first button. Acknowledge also dropped a typed
duration silently, and a request repeated after a lost response was saved twice.

**Fix.** The first button is hidden and has no action. The outcome names the action, and clears the
fields that it saved. A duration is refused with any action but Suppress. A form repeats its
`Spectrum-Change-Id` until the change is confirmed or another is sent.

**Cost.** Enter in a field saves nothing; Tab reaches the buttons. One more request per change.

**Test.** `tests/gateway/test_dashboard_forms.py`.
