# `retention set` reported a refusal, but was saved

**Found by** an independent tester (a model). One gateway saved the setting and answered 503, because its index lagged. The retry got 400 from the other, which has no archive.

**Cause.** The gateway checked its own configuration before it looked for the change's id, and the client took any 4xx as final. `roster add` had the same order.

**Fix.** A gateway refuses a change for its own configuration only if the log lacks it. After an attempt with an unknown outcome, the client continues past a refusal, and its error says that the change may have been saved.
So that a gateway whose index is being rebuilt does not make every typing error look uncertain, a 503 before the submission says so in a header.
`retention set` now goes to a gateway that has an archive.

**Tests.** `tests/client/test_uncertain_changes.py`, `test_retry_of_a_saved_setting_succeeds_at_a_gateway_without_an_archive`.
