# An aggregator silently dropped attempts while receivers joined

**Found by** reading the code (a model), and reproduced on the task table: 512 frames in flight, and 12 receivers that join one by one. 201 of the frames lost receivers.

**Cause.** A solver orders an attempt's first task again for each receiver that joins, and each order opened its own task. Beyond 4,096 tasks, the table
closed its oldest attempt without a message. The solver still had those receivers routed through that aggregator, so it neither got their answers nor asked again.
They were excluded as `late`, or the frame waited for a quorum that could not arrive.

**Fix.** The limit is gone: a receiver leaves a task only by its answer, by being returned, or by the solver's closing the attempt. The leader's window bounds the attempts.
An order for further receivers joins the attempt's newest task if it has the same id, so a fleet that joins in any number of steps has one task and one sum per frame.
A receiver that is asked again still gets a new task, because its earlier answer, perhaps from another matrix, may be in transit.

**Rejected.** Returning the oldest attempt's receivers at the limit: the solver orders them again at once, which evicts the next attempt, without end.

**Tests.** The last three in `tests/aggregator/test_tasks.py`.
