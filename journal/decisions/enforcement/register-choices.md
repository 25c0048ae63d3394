# A register's columns are recognized or chosen, never guessed

**Problem.** A column with an unknown name was ignored unless a heuristic objected. `Zustand` = `widerrufen`, `Peruutettu` =
2020-12-31 and `Alkupvm` = 2090-01-01 all loaded as in force, so their holders' emissions raised no alert. The same heuristics refused valid
registers, with no override. The entries in `journal/bugs/formats/` show each patch moving the error elsewhere: an issue date and
a past end date have the same cells, so no rule on cells is right for both.

| Option | Verdict |
|---|---|
| More names and cell rules | Tried in 0.4.0 to 0.6.0, as above |
| Warn about ignored columns | That was the behaviour. A real register always has some, so the warning carries no information |
| Have users rename or delete columns | Right, but repeated at each export, and it leaves no record |
| Ask once, and save the answers | Chosen |

**Design.** A column, status or placeholder date is a *term*. The parser collects all terms, then refuses if any lacks a meaning. The
refusal is structured, so the command prints options and the dashboard a form from the same data.

- A mapping is a rename to any recognized name. Units and paired ranges therefore needed no syntax of their own.
- A recognized column that would not be read needs a choice too: `status code` beside `status description`, or coordinates without a radius.
- With two frequency layouts in a row, both are asked. Asking only about the second invites ignoring the assignment and licensing its band.
- Several columns can be mapped to a status or date. Otherwise `Revoked?` beside `Status` could only be ignored.
- A placeholder has two answers. `1900-01-01` under `valid until` is "none" in one export and "void" in another.
- `A` is no longer a known status: in a mapped column it can be *abgelaufen* or *annulé*.
- Each choice has its own author, so a later load does not take over the responsibility for it.
- HTTP takes one JSON parameter. Repeated `NAME=FIELD` parameters would have put the command line's parsing in the gateway.

**Wrong guess.** The header was the row with the most known names. The property test found a data row with `no` and `revoked`, which are names of an
id and a cancellation date, beating a header in another language. Known names now count only if they include an id and a frequency.

**Costs.**

- The values of a newly mapped column are known only after the mapping, so a register in another language takes two refusals.
- A load needs the saved choices. Parsing without them first would be wrong, since a choice can override a recognized name. The first version
  awaited the index, and `test_change_repeated_at_another_gateway_is_found_in_the_log` then got 503 from a new gateway on a busy machine.
  Up to 100,000 unindexed frames are now read from the log. Further behind, a load gets 503 unless it has `--forget-choices`.
- Parsing 300,000 rows took 4.4 s before and after, and 4.9 s and 4.6 s with six ignored columns (one run each, on a busy machine).
  Ignored columns keep only four samples.

**Still assumed.** A recognized name means what it says, and an empty status or date limits nothing.

**A browser cannot reread a file that changed on disk.** The form therefore detects that and asks for the file again, and offers the earlier selections.
`showOpenFilePicker` could reread it, but only in Chromium and in a secure context.

**Tests.** `tests/formats/test_licence_choices.py`, `tests/gateway/test_licence_choices.py` and `tests/gateway/test_dashboard_licences.py`.
