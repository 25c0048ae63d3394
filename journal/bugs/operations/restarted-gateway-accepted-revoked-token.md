# A gateway that missed a revocation accepted the token

**Found by** an independent tester (a model). A gateway that was down during `token revoke` granted 8 of 8 requests at its restart, and saved four roster changes.
A gateway that was paused through a revocation did the same in 3 of 3 tries, and one that was cut off did so for as long as the cut lasted.

**Cause.** The gateway judged tokens by whatever table it had. Nothing told it whether that table was current.

**Fix.** A version of the tokens is confirmed only once the holders have acknowledged it, and links carry settings before later messages. A gateway
grants a token only while it has a holder's answer from the last second, and otherwise answers 503. That includes an unknown token, which may be new.
Status, fleet and metrics use the last known tokens once the gateway has reached most holders.

**Cost.** With TLS, nobody reads history while most holders are down, and a gateway that starts then refuses `status` too. See [the decision](../../decisions/operations/accumulating-revocations.md).

**Test.** `tests/gateway/test_token_freshness.py`: `test_gateway_grants_nothing_before_it_has_reached_the_holders` and `test_isolated_gateway_grants_only_its_diagnostics`.
