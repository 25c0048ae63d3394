# A malformed saved record crashed workers

**Found by.** A tester (a model), as an unconfirmed lead. No real coordinator is known to have saved one.

**Cause.** Holders check a record's encoding, but not its content: a channel outside the band, lists of unequal length, an undecodable level report, or a recovered map of a live frame. Workers died
on those with an arbitrary exception. An undecodable record also failed its neighbours, which the search of a segment decoded.

**Fix.** `gateway/record_checks.py` checks each record that a job or the live stream reads, and the error names its frames. Searches decode only a record's first two fields.

**Open.** The index stops before the record, so later alerts wait. Treating it as `insufficient` would go on, but could silently drop a licence table. Refusing it at the holders would stop the log.

**Wrong guess.** Making the error an `UnavailableError` seemed free. Two searches retried that error forever; they now share `LogReader.search_records`.

**Tests.** `tests/gateway/test_malformed_records.py`.
