# An answer could exceed its link's size limit

**Found by** the developers (models), by reading. A test with large queries gave an `Answer` of 946 kB, for which an
aggregator would close the link. Three runs of real processes with 32,768 channels did not reach the limit of 512 KiB.

**Cause.** A receiver put the answers to all queued requests in one message.

**Fix.** A message carries up to 256 KiB of payloads, and the rest follow in order.

**Cost.** None.

**Test.** `test_answers_to_queued_requests_fit_the_size_limit_of_the_link` in `tests/receiver/test_answers.py`.
