# One Latin-1 byte refused every token

**Found** by an independent tester (a model). After a comment was appended in Latin-1, valid tokens
got status 400.

**Cause.** The whole file was decoded strictly.

**Fix.** An invalid byte is replaced in a comment, and disables only a token that contains it. A
UTF-16 file is still an error.

**Test.** `test_latin_1_byte_in_a_token_file_affects_only_its_own_token`.
