# Hard traffic on separate machines

## Questions, written before each cluster was started

1. **Which control suits sites with their own processors?** One machine is saturated by `co-sited`, so there narrow queries and skipped ticks always win, and
   virtual time has no CPU limit, so there they always lose. On 34 machines, does pipelining shorten hard frames, does the pacing find level 0, and should queries still become narrow?
2. **What is the latency now?** One machine cannot run the hard scenarios in real time, and virtual time has no CPU limit. On the same kind of cluster, what are the p99, the participation and the match
   of all seven scenarios, alternating with 1.0.0 on the same traffic?
