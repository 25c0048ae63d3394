# A revocation with a date left the licence in force

**Found by** an independent tester (a model). A register with an active row and a revoked row of one licence loaded without a warning if the revoked row had a date. The carrier raised no alert.

**Cause.** Only rows that were skipped for their status counted as revocations, and only the last of them.

**Fix.** Every row with a revoking status or a cancellation date is compared with the licence's other rows. A suspension that has ended and a termination date, which can be an expiry, do not count.

A second tester showed that an amendment between the start and the revocation still passed, and that the first fix refused a revoked second site and a withdrawn renewal. The comparison now uses the revocation's date, the site and the terms.

**Cost.** Such a register is now refused, with the line to delete.

**Test.** `tests/formats/test_licence_revocations.py`.
