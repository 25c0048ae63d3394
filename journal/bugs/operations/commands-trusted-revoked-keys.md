# Commands trusted revoked keys

**Found by** a model's review of the documented limits. A command sent its token to a revoked gateway's key, and `verify` accepted revoked signers silently.

**Cause.** Commands only omitted revoked gateways' URLs, only in the administrator's directory, and not once the gateway had a new key.

**Fix.** With `-C`, the TLS handshake checks the certificate against the directory's settings and those of the servers that run from it. `verify -C` names
revoked and retired signers. At first it still exited with status 0, so a script accepted a stolen gateway key's bundle. It now refuses a revoked gateway's signature, and revoked holders' unless the service
confirms the records. `--allow-revoked` accepts the genuine evidence from before a move. A retired authority stays a warning, since every rotation would otherwise fail all earlier evidence. Other clients have no settings, and stay exposed.

**Test.** `test_command_sends_no_request_to_a_revoked_key`, `test_command_refuses_a_retired_authority_but_not_a_newer_one`, `test_verdict_names_a_signer_that_is_revoked` and `test_revoked_holders_signatures_need_the_services_confirmation`.
