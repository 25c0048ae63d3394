# Where readers of superseded formats live

The coordinator's backfill searched format 1 logs, and the gateway's indexer interpreted the site lists of 0.3.0 to 0.6.0. Both ran once in a cluster's life,
but every change to those roles had to keep them working.

| Option for the format 1 search | Result |
|---|---|
| Delete it | A 0.1.0 log that ends in an outage [loses its acknowledged frames](../../bugs/operations/upgrade-closed-format-1-frames.md): about 100 in the rehearsal below |
| Rewrite the last record on each holder | Not possible: it changes the hash chain, and holders may differ before an election |
| List every frame of the log as unrecovered | No search, but recovery then reads the whole log |
| A hook in `Backfill` | It keeps `can_annotate`, which only that search ever made false |
| **A subclass of `Coordinator` in `migrations/`, which delays the scheduler** | The role knows no format. The search gives it a last record of today's format. The outage's records are read twice |

The site lists' rules became a second member of the indexer's `Migration`. Indexing them inside `read_facts` would have needed no new member, but the frozen rules
would then see another site history within a batch.

## What stays outside

| Code | Why |
|---|---|
| `configuration._migrate_timing` | Radios and subscribers call `Cluster.load` on a 0.1.0 file, below `migrations/`, and nothing rewrites that file |
| Old versions in `formats/evidence.py`; defaults in `MapRecord`; `SiteList` | Bundles and records are signed or hashed, so they are never converted |
| One condition each in `history/observation.py` and `history/archived.py` | They read the records themselves, at every rebuild |
| The duplicates in `migrations/issued_ids/` | They are frozen: sharing code would let a fix change issued ids |

## Rehearsal

`tests/migrations/rehearse_upgrade.py` crashes a real installation with 32 receivers during an outage, and starts this release on its directory, or on its backup.
For 0.1.0, 0.2.0 and 0.6.0, both ways, every frame got its map with the transmitted channels, about 100 of them by recovery. Maps, alerts, licences, changes and an officer's action
were unchanged, and the old bundles verified. The old `Radio` ran through the upgrade. The old `Subscriber` did too, until the first `radio_silent` or, after a restore, a changed chain.
The same programs ran unchanged on this release's package.

A rolling upgrade from 0.9.0, with TLS, 32 receivers and seven loopback hosts, gave an `ok` map for each of its 2,221 frames. That was one run, by hand.
