# One odd cell, or a national date form, hid an unknown end column

**Found by.** An independent tester (a model).

**Symptom.** An [unknown column with future dates](unknown-end-column-was-ignored.md) was ignored if one cell was `0` or had a remark,
or if it held `31.12.2098 r.`, `2098. 12. 31.`, `2098年12月31日` or periods. Its ended licences stayed in force.

**Cause.** The first cell that had a digit and matched no date form dropped the whole column.

**Fix.** The majority of such cells decides, without placeholders like `0`. Those forms are read, and a period by its end.

**Open.** `31-12-40` is not read: `20-12-31` would be a future date, and refuse a register whose issue dates have the year first.
Neither are months with other names than English ones. One case of the test is expected to fail.

**Test.** `test_unknown_column_with_a_future_date_is_refused` in `tests/formats/test_licences.py`.
