# Site edits are logged commands

**Problem.** Up to 0.6.0 each gateway saved its `cluster.toml`'s sites, and the index inferred edits and their order from differences and
modification times. Four fixes ([1](../../bugs/enforcement/superseded-edit-reverts-site.md), [2](../../bugs/enforcement/site-edits-were-misordered.md),
[3](../../bugs/enforcement/edit-to-current-site-was-dropped.md), [4](../../bugs/enforcement/restart-postdates-a-site-edit.md)) each left a case.
The last has no solution: two edits of a stopped gateway's file leave the same file as one.

**Decision.** An edit is a request on the roster's change path, so the log's order is the edits' order. The file only seeds receivers that the log lacks.

| Choice | Rejected | Why |
|---|---|---|
| The attachment holds only the given fields, and the index applies them | The gateway reads the site and saves a whole one | Two gateways that change one receiver's region and location would undo each other. It would also need a current index, and a rebuild takes hours |
| A gateway seeds at its start and before `roster add` or a change | Seeding whenever the file grows | A typing error in `provision` would be in the log before the operator could correct the file |
| The indexer sends the sites to its gateway once it has reached the log's end | `status` and `fleet` query the index | They must answer while everything else is down. A rebuild would also show last year's sites; `sites_from_log` marks the file's instead |
| `sites sync` writes the log's sites to the file | Only reporting the difference | After the first `sites set`, the problem line would stay until someone edited TOML by hand |
| `/v1/changes` lists a change's ids and reason | Its entries | 1,000 loads of 800 receivers would be about 70 MB |

**Measured**, with a real gateway on mock holders and four shared cores, through the Python client:

| Receivers | One site | All sites | `GET /v1/sites` | `status` |
|---|---|---|---|---|
| 800 | 65–110 ms | 108–112 ms | 3–8 ms | 4–7 ms |
| 16,384 | 54–129 ms, or 296–486 after eight full loads | 189–543 ms | 30–244 ms | 38–170 ms |

A change waits for the indexer's poll of 100 ms, so that the same gateway's `/v1/fleet` has it. The history is one blob, so its cost grows with the changed entries.

**Left.** `site_lists.py` keeps the meaning of old attachments. It runs in the indexer, not once, because an old gateway can save a list during an upgrade.
A coordinator still takes the regions for radio diagnoses from its file, and a receiver its `calibration_db`.

**Tests.** `tests/gateway/test_sites.py`; old lists in `tests/migrations/test_site_lists.py`.
