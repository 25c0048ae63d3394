# A revoked token's streams stayed open

Found by the developers (models). The manual recorded it as a limit.

**Cause.** Tokens were checked only at the start of a request.

**Fix.** The gateway remembers each response's token, rereads the files four times a second, and aborts the
responses of removed tokens.

**Cost.** A file that is empty for a moment while it is rewritten can end streams, which then resume.

**Tests.** `test_revoked_token_loses_its_stream`.
