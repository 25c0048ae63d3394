# A coordinator crashed when every aggregator disconnected in one step

**Found by** the `chaos` test and an independent tester (a model), minutes after I had introduced it. It was never released.

**Cause.** Links are judged before the assignments follow a disconnection, and new code took a maximum and a median over no aggregator.

**Fix.** Both accept none. **Test:** `test_every_aggregator_disconnects_in_the_step_of_a_poll` in `tests/coordinator/test_overload.py`.
