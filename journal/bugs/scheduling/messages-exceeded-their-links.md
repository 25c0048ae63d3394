# Requests and sums could exceed their links' size limits

**Found by** two reviewers (models), by reading. No run has shown it. 64 queries of over 4 KiB exceed a request's 256 KiB, and one `Sums` joined every due attempt. The recipient would close the link.

**Fix.** A request is full from 128 KiB of queries, and a step's sums from 4 MiB. The rest follows at once. **Cost:** one addition per queued task.

**Tests.** The two on size limits in `tests/aggregator/test_tasks.py`.
