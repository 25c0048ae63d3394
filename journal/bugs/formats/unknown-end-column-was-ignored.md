# An end column with an unknown name kept expired licences in force

**Found by.** An independent tester (a model).

**Symptom.** A register whose end dates were under `Päättymispäivä` loaded every row without an end.

**Cause.** An ignored column was compared with its row only if its name was in a list.

**Fix.** The cells decide. Issue and amendment dates are never in the future, but a register with a licence in force has an end
that is. Without a recognized end column, an unknown column of dates with a future one refuses the file.

**Cost.** Such a register is also refused if the column holds a scheduled event, unless its name says so in English, as in
`next inspection`. The message names the column.

**Open.** A column with only past dates is still ignored. That file differs from a valid one, with issue dates and perpetual
licences, only in a word that the reader does not know, so no rule can refuse the first and load the second. One case of
`test_past_end_date_in_another_language_is_refused` is expected to fail.

**Tests.** `test_unknown_column_with_a_future_date_is_refused` and `test_unknown_column_that_ends_no_licence_is_ignored` in
`tests/formats/test_licences.py`.
