# Dashboard forms showed decoder errors, or nothing

**Found** by an independent tester (a model), with a suppression of 730 d, an empty or
5,000-character note, Activity without a frequency, and a malformed incident id.

**Cause.** The forms left the API's limits to the gateway, whose messages name JSON paths. An empty
frequency looked like a form not yet submitted. A link's unknown region became "any".

**Fix.** Fields state their limits and whether they are required. A refusal marks the field, names
the limit and keeps the text.

**Cost.** The dashboard repeats the API's limits.

**Test.** `test_refused_action_names_its_field` and `test_refused_query_names_the_cause` in
`tests/gateway/test_dashboard_forms.py`.
