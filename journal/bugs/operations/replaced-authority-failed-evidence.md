# Evidence failed verification after an authority's replacement

**Found by** an independent tester (a model). A bundle of earlier frames has holders' signatures under the old authority and the gateway's under the new one, and verified with neither.

**Cause.** Only a rotation created `evidence-authorities.crt`.

**Fix.** `init` writes it, and `certify` and every signing command add it to an older directory. The procedure begins with `certify`, and ends with `publish`, so that the log has settings under the new authority.

**Test.** `test_replaced_authority_stays_in_the_file_that_verifies_evidence`.
