# One start with an edited `projection_count` erased measurements

**Found** by an independent tester (a model). After the edit was undone, 163 of 163 acknowledged
frames were `insufficient`.

**Cause.** The receiver read its log with another slot size, found it empty, and deleted it. A
raised `first_frame` made stored frames seem closed in the same way.

**Fix.** A receiver discards nothing from a log before a leader's first message, which shows that
its fixed keys are right. A matrix of another size is ignored until then, and deleted afterwards.
Storing the keys and refusing to start was rejected: it would lock out a receiver whose first
configuration was the wrong one.

**Test.** `tests/receiver/test_edited_fixed_keys.py`.
