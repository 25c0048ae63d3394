# A moved holder-0 stayed recovering

**Found** by an independent tester (a model). After `replace-holder 0 --host`, it did not refill
until another holder restarted, which the guide forbids during a recovery.

**Cause.** A holder dialed only those with lower ids, and they knew only its old address.

**Fix.** Holders dial each other, and keep the link that the higher id opened if both succeed.

**Test.** `test_holders_that_dial_each_other_keep_one_link`.
