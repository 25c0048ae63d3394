# Commands trusted revoked keys

**Found by** a model's review of the documented limits. A command sent its token to a revoked gateway's key, and `verify` accepted revoked signers silently.

**Cause.** Commands only omitted revoked gateways' URLs, only in the administrator's directory, and not once the gateway had a new key.

**Fix.** With `-C`, the TLS handshake checks the certificate against the directory's settings and those of the servers that run from it. `verify -C` names
revoked and retired signers. It cannot refuse them: every move or rotation would then invalidate genuine evidence. Other clients have no settings, and stay exposed.

**Test.** `test_command_sends_no_request_to_a_revoked_key`, `test_command_refuses_a_retired_authority_but_not_a_newer_one` and `test_verdict_names_a_signer_that_is_revoked`.
