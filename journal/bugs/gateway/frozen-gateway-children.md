# A frozen relay or worker blocked clients indefinitely

Found by an independent tester (a model). A paused relay got every new client, and a paused worker held a
stream behind heartbeats.

**Cause.** The gateway noticed only a child's exit.

**Fix.** A child that is awaited, and for 8 s neither answers, runs nor is runnable, is killed. Relays are
pinged so that they owe an answer. A limit on a job's duration lost, since an overloaded machine would then
never finish a report.

**Cost.** Clients that reach a frozen relay within those 8 s must reconnect.

**Tests.** `test_frozen_relay_is_replaced`, `test_frozen_workers_are_replaced`.

The first version counted CPU time, and a second tester (a model) showed that it killed an indexer on a slow disk.
It now counts context switches (`tests/gateway/test_child.py`).
