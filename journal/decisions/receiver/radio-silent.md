# `radio_silent` instead of withheld acknowledgements

**Problem.** Maps listed a silent radio as `no_measurement`. To keep that true, a receiver stored each report before sending it, and withheld the
answer to a later measurement until it knew whether a map had used the report. While maps stalled, that wait had no bound
(`acknowledgement-waits-for-maps.md`), and five earlier bugs were in this mechanism.

| Option | Result |
|---|---|
| Keep the wait | No timely answer is right in both histories |
| List a silent radio as `late` | A dead radio could not be told from a slow link |
| A reason that describes the moment of the query | Chosen. It stays true whatever arrives, so every measurement is acknowledged with its commit |

It deleted the stored absences, a state write per commit of every silent radio, three fields of `OpenFrames`, one of `Health`, and the pages that receivers
requested. A silent radio is now reported on a failing disk too.

**Cost.** A measurement can be acknowledged although its frame's map lacks it, as for `late`. Clients must know the new reason.

**Encoding.** A record's runs had one free state, and two reasons were new. `radio_silent` is the frequent one and took it. `unproven_time` stays in the
record's `excluded` field, so released records decode unchanged and later reasons need no new encoding.

**Checkers.** `no_measurement` is now false for any acknowledged measurement, which is stricter. `radio_silent` has the previous rule, except in a radio's
first 50 ms after a silence, where a punctual measurement can arrive just after the task.
