# A malformed saved record crashed workers

**Found by.** A tester (a model), as an unconfirmed lead. No real coordinator is known to have saved one.

**Cause.** Holders check a record's encoding, but not its content: a channel outside the band, lists of unequal length, an undecodable level report, or a recovered map of a live frame. Workers died
on those with an arbitrary exception. An undecodable record also failed its neighbours, which the search of a segment decoded.

**Fix.** `gateway/record_checks.py` checks each record that a job or the live stream reads, and the error names its frames. Searches decode only a record's first two fields.

**The index** first stopped before the record, because skipping it could drop a licence table. But holders decode every record, so its attachments are
always readable. The index and its queries now drop only the malformed part: a map counts as `insufficient`, and a level report or recovered map as absent.
Map pages, streams and exports still name the error, since they would state the record's content. `status` no longer does. Refusing it at the holders would stop the log.

**Wrong guess.** Making the error an `UnavailableError` seemed free. Two searches retried that error forever; they now share `LogReader.search_records`.

**Tests.** `tests/gateway/test_malformed_records.py`.
