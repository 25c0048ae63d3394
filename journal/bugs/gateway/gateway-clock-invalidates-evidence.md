# A gateway with a wrong clock exported bundles that never verified

**Found** by an independent tester (a model). `export` succeeded, and `verify` refused the
certificate.

**Cause.** The gateway signed at times outside its certificate's validity.

**Fix.** It answers 503 with the cause. Clamping the time, as holders do, would state a false export
time.

**Test.** `test_gateway_with_an_expired_certificate_exports_no_bundle`.
