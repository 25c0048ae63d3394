# The pool of solvers on separate machines

## Questions, written before each cluster was started

1. **800 receivers, 72 cores.** On one 32-core machine, 800 receivers with their radios and emulated links use 25 cores, and answers queue for 6 to 12 ms at each hop.
   `co-sited` traffic overloads it. 400 receivers have a median of 89 ms, but need more iterations. So one machine cannot show whether the protocol meets 100 ms on `mixed`,
   and 200 ms on hard traffic, when the sites have their own processors. What is the latency then, and which stage limits it?
