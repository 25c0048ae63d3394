# From `append` to the gateway

**Problem.** At 800 receivers, `bench` showed 5.3 ms for `save` and 2.9 ms for `delivery`, and five holders took 0.56 core.

**Floor.** Five processes that each overwrite 16 KiB and call `fdatasync` every 10 ms get a majority in 0.73 ms, for 0.27 ms
of CPU each, which is 0.13 core. A loopback `send` took about 0.05 ms in a profile. With three hops and their wake-ups
the floor is an estimated 1.2 ms. With 32 receivers on four cores, the quietest run had 2.2 ms for `save` and 0.8 ms for `delivery`.

| Suspect | Finding |
|---|---|
| Timers, heartbeat-borne commits, epoll's rounding, thread hand-offs | None is on the path, by reading the code |
| Extra fsyncs | One transaction per `Append`, and SQLite uses `fdatasync` |
| Fewer pages per write | 4 KiB instead of 16 KiB gains 0.06 ms. Not built |
| A fourth hop: `Commit` to a holder, which pushed to the gateways | Removed: the leader pushes first. The holders' copies stay as the fallback |
| A holder's CPU | In a profile, the commit of the transaction is 31% of its busy time, and the rest is mostly 3.5 wake-ups per frame: `Append`, `Commit` and probes |

**Result.** `delivery` of the median frames, 32 receivers on four saturated cores: 1.1, 1.2 and 1.2 ms before, and 1.1 and 0.8 ms
after. That is within the noise of a shared host. It was not measured at 800 receivers, where a hop costs more. The holders' CPU is unchanged.

**Untried.** Send `Commit` with the next `Append`, which saves a wake-up per holder and five sends of the leader, and delays the
fallback by a frame. Release the leader's outbox before the rest of its step.
