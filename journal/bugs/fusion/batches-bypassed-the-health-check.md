# An aggregator's batches accepted an answer before the receiver's health

**Found by** a tester (a model), with scripted receivers on a real aggregator. It was never released.

**Cause.** `handle_message` refuses such an answer, but batches go to `handle_answers`. The link stayed open, and the answer could return
the credits of the receiver's previous link, which adds a false queueing sample. It could not enter a sum.

**Fix.** A link is batched only once `is_batch_allowed` holds, which for an aggregator means that the health has arrived.
The same run showed that a corrupt TLS record was logged as a Python tuple, because `SSLError` needs an error number.

**Tests.** `tests/aggregator/test_process.py`, and `test_error_of_a_modified_record_has_a_plain_message`.
