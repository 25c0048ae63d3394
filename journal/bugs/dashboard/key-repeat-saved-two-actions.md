# Holding Enter saved two actions

**Found by.** An independent tester (a model).

**Symptom.** Holding Enter on Suppress replaced a timed suppression with an unlimited one.

**Cause.** The key repeat followed the response, and submitted the cleared fields.

**Fix.** Action forms ignore repeats of Enter.

**Test.** `test_key_repeat_that_outlasts_the_request_saves_one_action` in `tests/gateway/test_dashboard_forms.py`.
