# A query that took over 2 s always got status 503

**Found by.** An independent tester (a model). The benchmarks had missed it, since their log does not grow.

**Symptom.** A long list of emissions with an ongoing carrier failed at both gateways with "the index is 160 frames short", although both were current.

**Cause.** After computing the page, the job compared its snapshot with the log's present end. So it measured its own duration.

**Fix.** The log's end is read once, when the request arrives, and travels with the job. The check precedes the replay. See [the decision](../../decisions/gateway/final-answers.md).

**Cost.** None. A lagging gateway no longer computes the page twice.

**Test.** `test_log_can_grow_while_a_query_runs` in `tests/gateway/test_query_dependencies.py`.
