# One Latin-1 byte refused every token

**Found** by an independent tester (a model). After a comment was appended in Latin-1, valid tokens
got status 400.

**Cause.** The whole file was decoded strictly.

**Fix.** An invalid byte is replaced in a comment, and disables only a token that contains it. A
UTF-16 file grants nothing, and its lines are [named](../../decisions/operations/token-validation.md).

**Test.** `test_bad_line_is_named_without_its_text_and_affects_no_other`.
