# At long spans, a selected map stayed `insufficient` after its recovery

**Found by** an independent tester (a model). At 10 minutes, the inspector still showed nothing known 15 s after the recovery.

**Cause.** Only a waterfall of single maps requested recovered ones.

**Fix.** A selected `insufficient` map is requested again every 2 s.

**Test.** `test_selected_map_shows_its_recovery_at_a_long_span` in `tests/gateway/test_dashboard_currency.py`.
