# A revoked or expired token completed a change

**Found by** an independent tester (a model). A request whose body came 20 s after its head was saved under a token that had been revoked in between.

**Cause.** A change's token was checked once, at the head.

**Fix.** The gateway checks it before each attempt to submit the change, after applying the log's settings, and the coordinator refuses an attempt that
predates a setting. Uploads are also aborted, as streams were. The answer is no 401, since an earlier attempt may have been saved.

**Test.** `test_token_is_checked_again_after_a_delayed_body` and `test_change_is_not_repeated_after_the_revocation_of_its_token`.
