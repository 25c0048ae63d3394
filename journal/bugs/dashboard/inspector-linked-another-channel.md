# The inspector's link asked about another channel

**Found by** an independent tester (a model). With 500 Hz channels, the link of a listed channel answered `IDLE`.

**Cause.** The link had the displayed frequency, which is rounded to 1 kHz.

**Fix.** It has the exact centre. It has no cost.

**Test.** `test_inspector_links_to_the_exact_centre_of_a_channel` in `tests/gateway/test_dashboard.py`.
