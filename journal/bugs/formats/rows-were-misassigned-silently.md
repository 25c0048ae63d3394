# Sites went to the wrong receivers, and licences into another's cell

**Found by** an independent tester (a model), in the parsers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `sites load` of a sorted list whose ids were headed `Receiver` assigned the rows by position | An unknown column was only logged | A file without `id` is refused if another column numbers its rows in another order. So is a repeated column | `tests/cluster/test_location_ids.py` |
| An unclosed quotation mark, closed by a later row's inch mark, swallowed the licences between | That is valid CSV | A cell with a whole row's delimiters for each line break is refused | `test_ambiguous_or_malformed_file_names_the_cause` |
