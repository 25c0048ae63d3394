# One odd cell, or a national date form, hid an unknown end column

**Found by.** An independent tester (a model).

**Symptom.** An [unknown column with future dates](unknown-end-column-was-ignored.md) was ignored if one cell was `0` or had a remark,
or if it held `31.12.2098 r.`, `2098. 12. 31.`, `2098年12月31日` or periods. Its ended licences stayed in force.

**Cause.** The first cell that had a digit and matched no date form dropped the whole column.

**Fix.** The majority of such cells decides, without placeholders like `0`. Those forms are read, and a period by its end.

A column in the form `31-12-40` is read with the year last and with it first. The readings that fit the most cells decide: the file is
refused if each has a future date. If only one has, as for `20-12-31`, a warning names the ambiguity. A refusal would reject ordinary
issue dates.

**Open.** Months with other names than English ones are not read. One case of the first test is expected to fail.

**Tests.** `test_unknown_column_with_a_future_date_is_refused` and the two after it, in `tests/formats/test_licences.py`.
