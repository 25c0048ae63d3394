# A receiver under load died of SIGSEGV at SIGTERM

**Found by.** An independent tester (a model). Every stop of a busy receiver crashed in
`follow_requests`.

**Cause.** Numba boxes a named tuple by calling Python code. The pending signal's handler raised
there, and the null result was put into the outer tuple.

**Fix.** The loop returns plain tuples.

**Cost.** None.

**Tests.** `test_sigterm_during_the_compiled_loop_is_a_clean_exit`.
