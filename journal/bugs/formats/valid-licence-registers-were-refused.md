# Stricter checks refused valid licence registers

**Found by.** An independent tester (a model), before the checks were released.

**Symptom.** `licences load` refused 15 registers that 0.3.0 read correctly, and widened the licence of another.

| Column and cell | Cause | Fix |
|---|---|---|
| `To site` 41234, `Licensed to` Radio 2000 Ltd | Any number could be a year or a spreadsheet's day | Not under a name such as site, address or clause, or in a holder's name |
| `Service commenced` 01-Mar-98 | The year was 2098 | A start's two-digit year is from 1969 to 2068 |
| `Licence state` Unexpired | A status matched inside its negation | Negations do not match |
| `Carrier` Firm or `Range` 5 km, beside `low` and `high` | Every layout had to parse | Such a cell is ignored. A bare number is compared in the edges' unit, and licenses nothing |
| A centre of 137.4 for 135.1 to 139.6 MHz | Rounding was at most 5 kHz | It is half the last digit, up to 50 kHz |
| A wider emission designator or range | It was licensed too | The edges decide |

**Test.** `test_consistent_column_does_not_change_the_edges` in `tests/formats/test_licences.py`.
