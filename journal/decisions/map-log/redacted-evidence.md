# Holders sign a record's redaction on request

**Problem.** A bundle has raw records, since the checkpoints sign their hash chain. Those carry [administrative changes](../../bugs/formats/bundle-disclosed-notes.md),
and an officer usually writes a note while the incident lasts. Without the bytes, a verifier cannot follow the chain across the record.

Only the last option was built.

| Option | Why not |
|---|---|
| Let the gateway vouch for the record | The up to 2 s before it would lose the holders' signatures too, so one gateway's key could forge maps |
| Encrypt attachments | The key must be outside the log, so a backup would no longer suffice. Existing records stay readable |
| Hash attachments separately in the chain | A new record format for every server at once. Existing records stay readable |
| Have holders checkpoint before each such record, or sign redactions with each checkpoint | Existing and archived records would have no signature |
| **Send the record to the holders during the export** | |

A holder signs that a previous hash and a record give a hash, and that the record without its attachments has a given digest. That is arithmetic, so it needs no stored log,
and signing it for any gateway is harmless. The ordinary checkpoint after the record still proves that it was saved. Every line keeps the hash that `/v1/maps` has.

The webhook saves its position up to twice a second. Those attachments, and the gateways' site lists, stay, so they cost no round trip.

**Cost.**

- A redacted record takes one round trip to a majority, and about 2.2 kB. The export needs that majority, on a release after 1.0.0.
- A holder accepts messages of 32 MiB from a gateway, instead of 256 KiB.
- The first line has the version, so the records are searched first: 25,000 frames take 0.49 to 0.59 s instead of 0.39 to 0.40 s (six runs each, in one process). Over 30,000 frames
  the search is skipped and the version is 5: 55,000 frames take 0.85 s as before.
- The `verify` of 1.0.0 cannot read version 5.
