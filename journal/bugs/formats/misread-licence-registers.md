# Licence registers were misread

Found by independent testers (models). Most of these hid an unlicensed emitter. Each has a case in
`tests/formats/test_licences.py`.

| How it showed | Cause | Fix |
|---|---|---|
| A revoked or pending row with a future termination date was in force | Any cancellation date overrode the status | Only the date of that same status does |
| `current status` or `licence end` was ignored | Ignored columns were judged by name, and only if no similar column was read | Their cells are compared with the row's reading, and a contradiction is refused |
| A `unit` column was ignored | The same | The same |
| `frequency band` licensed the whole band | It counted as one more range | It is ignored beside other frequencies. Another range that holds a paired frequency is refused |
| A file cut in mid-row replaced the table | Short rows were padded | An incomplete last row without a line end is refused |
| 40 of 43 rows vanished above a second header | Every row above the best header was a title | A licence or header there is refused |
| A row commented out with `#` loaded | Ids may start with `#` | A mixture of both forms is refused |
| Ditto marks (`"`) swallowed rows | Two of them quote the text between them | A cell that starts with a delimiter and holds a whole row is refused |
| A second emission designator was dropped | Only some separators were known | Any punctuation separates |
| An expiry at `00:00:00` UTC lasted another day | Midnight always meant a date | It is an instant in a column with other times |
| A radius of `80.000` m became 80 m beside decimal commas | Each quantity chose its decimal mark alone | A decimal comma in any numeric column makes it ambiguous |
| A licence up to 66 MHz covered the channel from 66 MHz | The edge was computed as 65999999.99999999 | Edges are divided last |

**Cost.** Some files that loaded are now refused, with the line and the cause. A cut at a line end or inside the last
cell's number cannot be detected, since CSV needs no final line end.

A second tester (a model) found that the first version refused six valid layouts, dropped an uplink band, and still
misread four files. Those are cases of the same tests.

A third (a model) found that the second version loaded an assignment at the midpoint of its band as the whole band.
Special cases by layout had failed twice, so one rule now compares every two ranges of a row: one that holds another
must be mostly filled by it, or the file is refused. That also refuses a range with an off-centre carrier and no bandwidth.

Later testers (models) found five more. Each is now refused, and is a case of the same tests.

| How it showed | Cause | Fix |
|---|---|---|
| A register with every row commented out loaded | Only a mixture was refused | A comment mark is accepted only as `#12` in every row |
| `licence end` was ignored if it held `2020` or `31-Dec-25` | Only full dates could contradict a row | Years, two-digit years and spreadsheet day numbers do too |
| `effective to`, `exp. date` or `state` was ignored | Their names were unknown | More names are compared |
| `low` and `high` beside an assigned frequency licensed the whole band | Only `range` was compared with it | Every layout is read and compared |
| A frequency within 1% of a band's centre licensed the band | That passed for rounding | Rounding is at most 5 kHz |

A further test (by a model) found rows in force beside `31 décembre 2020` under `Licensed to`, `2020` under `Site licence end`,
a period such as `2015-2020`, `No longer valid` under `State`, and `yes` under `Deleted`. They are refused, and are cases of the same tests.

Common German, French, Spanish, Italian, Portuguese and Dutch names of an end column are compared too. One with any other
name is [found by its cells](unknown-end-column-was-ignored.md).
