# A gateway took its own machine's holder as confirmation of a wrong holder list

**Found by** an independent tester (a model), who replaced a gateway's server with a `cluster.toml` that listed 4 or 6 holders instead of 5.
That gateway's `status` told the operator to correct the files of the other holders, which were right.

**Cause.** The [previous fix](empty-holder-kept-a-wrong-count.md) trusted the gateway's count if any holder agreed. The empty holder on the same machine reads the same file.

**Fix.** Most of the reachable holders must agree.

**Cost.** If only one right and one wrong holder are reachable, the gateway blames its own file.

**Test.** `test_wrong_holder_list_that_the_local_holder_shares_is_reported`.
