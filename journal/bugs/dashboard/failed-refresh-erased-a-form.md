# One failed refresh erased a dashboard form

**Found** by an independent tester (a model). A note being typed, a failure message or a pending
quarantine vanished, and the quarantine then applied unconfirmed.

**Cause.** A periodic refresh replaced its whole content with the error. Leaving the view also
discarded a pending action's outcome.

**Fix.** The content stays, under a "Not live" label with the cause. The outcome of a form that is no
longer shown appears at the bottom of the page.

**Cost.** None.

**Test.** `test_failed_refresh_keeps_a_form_in_use` and `test_outcome_shows_after_leaving_the_view` in
`tests/gateway/test_dashboard_forms.py`.
