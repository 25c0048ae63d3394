# A double click on Suppress removed its duration

**Found by.** An independent tester (a model).

**Symptom.** Clicks 200 to 300 ms apart saved a suppression of 2 h, and then an unlimited one.

**Cause.** The form ignored clicks only while its request ran. The second click submitted the cleared fields.

**Fix.** Every action form ignores all but the first click of a multiple click.

**Cost.** None.

**Test.** `test_double_click_that_outlasts_the_request_saves_one_action` in
`tests/gateway/test_dashboard_forms.py`.
