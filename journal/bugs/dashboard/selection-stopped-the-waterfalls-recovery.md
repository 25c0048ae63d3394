# While an `insufficient` map was selected, the waterfall showed no recovery

**Found by** an independent tester (a model), before a release. The page loaded none of 75 recovered maps in view within 20 s.

**Cause.** The [fix for the selected map](selected-map-stayed-insufficient.md) requests it every 2 s. Each of those requests postponed the
waterfall's own by 2 s.

**Fix.** Only the waterfall's requests postpone its next one.

**Test.** `test_loading_a_selected_map_does_not_postpone_the_waterfalls_recovery` in `tests/gateway/test_dashboard_currency.py`.
