# A register choice applied in another column

**Symptom.** With the status columns `Erteilt` and `Widerrufen`, `--status ja=active` loaded a revoked licence as in force. So did
a saved `ja=active` once `Widerrufen` gained cells. A saved `--empty-value offen` for `valid until` also removed a later `valid from`.
In a column `Gültig` of `x` and empty cells, every row was in force, and no option could say otherwise.

**Cause.** A choice was keyed by the value alone, and an empty status was never a term.

**Fix.** A saved choice records its columns, and is reused only in them. `COLUMN: TEXT` is a value in one column, and an unknown
status in several columns needs that form. Empty cells beside a chosen in-force status need the choice `(empty)`.

**Tests.** `tests/formats/test_licence_choices.py`.
