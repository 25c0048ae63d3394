# One of two concurrent revocations was confirmed but not in force

**Found by** an independent tester (a model). Two operators revoked different tokens or keys at once. Both commands succeeded, and one credential kept working.

**Cause.** The gateway compared versions before it waited for the log, and every node ignored a second content for one version.

**Fix.** The coordinator accepts a change only from a gateway that has applied every earlier setting of the log, and the gateway repeats its checks
before each attempt. The loser gets 409; its command merges, signs again and retries. Every gateway applies the settings that it sees in the log.

**Cost.** A change that follows an unsaved setting waits for the gateway's next attempt, up to 1 s.

**Test.** `test_change_follows_only_checked_settings` and `test_setting_is_refused_if_another_precedes_it_in_the_log`.
