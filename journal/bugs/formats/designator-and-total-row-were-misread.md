# A malformed designator was accepted, and a licence called "Total" was dropped

**Found by.** An independent tester (a model), from the parser alone.

**Symptom.** `20MG7W` licensed one channel instead of 20 MHz, with only the warning for a missing bandwidth. A row with the id `Total` was skipped silently.

**Cause.** A designator without three digits counted as absent. Every row that began with "Total" and had no other id was a total row.

**Fix.** Such a designator refuses the file, unless its row has a bandwidth. A row with a named holder and a frequency is a licence.

**Cost.** None.

**Tests.** `test_malformed_designator_*` and `test_licence_with_the_id_total_is_not_dropped` in `tests/formats/test_licences.py`.
