# Evidence disclosed officers' notes and token hashes

**Found by.** An independent tester (a model) found the notes in an incident's first line. Reading the format showed the rest.

**Symptom.** A bundle for an outside party had every note and its author. Its raw records had each change that was saved in their frames: notes on any incident, licence tables,
token hashes, and parts of snapshots.

**Cause.** The manifest copied the API's incident, and the chain hash covers a record's attachments.

**Fix.** The manifest has a fixed list of measured fields. Records are [redacted, and the holders sign that](../../decisions/map-log/redacted-evidence.md).

The first version let anyone forge maps, as another tester (a model) showed within the hour. An unsigned redaction could claim the genuine hash and carry that hash's
checkpoint, which the audit accepted before it judged the redaction. The order is now the reverse.

**Cost.** Bundle version 5, and two messages in protocol 10. See the decision.

**Tests.** `tests/gateway/test_redacted_evidence.py`, `tests/stored_formats/test_redacted_bundle.py`.
