# An answer's freshness is judged as of its request

**Problem.** Some answers depend on records after their interval: an emission is given in full, a position uses later reports, and recovery changes earlier frames.
Testers (models) showed both errors: a [partitioned gateway answered](../../bugs/gateway/outdated-answers-looked-final.md), and a
[current one refused](../../bugs/gateway/slow-query-always-failed.md). [History](../../../docs/history.md#what-an-answer-depends-on) lists each endpoint's dependencies.

| Option | Result |
|---|---|
| Compare the snapshot with the log's end when the dependence is found (1.0.0) | Refuses every query of over 2 s: 8 of 8 commands |
| Compare when the snapshot opens | Not built. Each of an export's parts opens one, so a lag of 2 s at any time would abort it, and a retry could fail again |
| Always wait until the index has the log's end | Not built. It adds up to a batch of 100 ms to every query, and a rebuilding or partitioned gateway would answer nothing |
| **Record the end, and whether it is current, at the request** | A later snapshot can only be newer, so neither queueing nor computing fails a job, and one retry suffices |

The dependence is found in the job's own snapshot, before any filter, since the gateway's process can know a newer index than the job opens.

A first version also set `stale_s` for activity at a past frame whose emission was open. Existing tests refused that, rightly: the verdict is final.

A position can still change for 18 s without a field that says so. Such a field would differ between two gateways that answer a moment apart.
