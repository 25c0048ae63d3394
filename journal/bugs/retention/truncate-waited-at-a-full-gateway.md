# `truncate` waited without end at a gateway with a full disk

**Found by** an independent tester (a model). The other gateway had the snapshot ready. The only message was "a worker process failed".

**Cause.** The command polled only the gateway that answered. An `OSError` ended the worker instead of its job.

**Fix.** It polls every gateway, and sends the order to the one that is ready. It ends with the causes once all have failed for 60 s. Workers pass an `OSError` on.

The first fix also ended a working snapshot of over 60 s after one transient failure, as a second tester showed: the problem lasted for the whole step. It now ends once an attempt gets further than the earlier ones.

The command also failed after 2 s, with its order saved, while every index was catching up. It now waits for one before it orders.

**Test.** `test_truncate_uses_the_gateway_that_has_room_or_names_the_cause`.
