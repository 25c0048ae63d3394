# `status` reported the retired authority's expiry

**Found by** an independent tester (a model). After a rotation, `status` and the metric kept the old authority's 30 days.

**Cause.** The gateway read the first certificate of `authority.crt`, which on servers still has both.

**Fix.** It reports the earliest expiry among the authorities that the signed setting trusts.

**Test.** `test_retired_authoritys_expiry_is_not_reported`.
