# Replacing a server stopped the maps if another holder was down

**Found** by an independent tester (a model), who followed the guide with a new address while one other server was down.

**Cause.** The guide, and the message of `replace-holder --host`, had every other holder restarted. With two holders
down, a third restart stalls the log until all are up.

**Fix.** Only coordinators and gateways restart before the new holder serves. It dials the other holders itself.

**Test.** None for the text. `test_restart_with_two_holders_down_stalls_until_they_return` shows the rule, and the
corrected steps were run on real processes.
