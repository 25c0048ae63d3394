# Why maps were late during the operators' procedures

**Problem.** Each procedure must run on a loaded TLS cluster with no map later than 1 s. Earlier runs missed that, and only suspected the CPU.

**Cause.** The benchmarks run up to 11 machines as loopback addresses. On four cores the cluster alone leaves 0.2 to 0.8 idle: with 48 receivers the servers take 2.4 to 2.7, and
the receivers 0.75. Each command or starting machine takes up to another core, and each added server its share. The receivers have the lowest priority of the nodes,
so they fall behind. `explain` of the worst map of one such run, 2.9 s, gave 1.5 s to waiting for a quorum of answers, and under 35 ms to saving and delivery.

**Wrong guess.** That the starts alone were the cause. `experiments/idle_starts.py` gives them only idle time, and maps were still 2.0 s late, with slower procedures.
The host was busier in that run, so it shows only that this is no remedy.

**Result.** Nothing in the product was changed. The cells are the worst latency in ms, of one run each. Other work ran on the host's remaining cores.

| Procedure | 4 cores, 10 ms frames | 4 cores, 20 ms | 8 cores, 10 ms |
|---|---|---|---|
| *`benchmarks.procedures`, 48 receivers* | | | |
| None | 871, 532, after a cold start | 80, 142 | 60, 57 |
| Add an aggregator, a solver and a gateway | **1,153** | **1,063** | 145 |
| Replace every aggregator | **1,432** | 675 | 304 |
| Remove a solver and a gateway | 389 | 678 | 139 |
| Kill and replace a server | 538 | 428 | 107 |
| Add three sites | 785 | 648 | 153 |
| Upgrade every machine | 786 | **1,127** | 238 |
| *`benchmarks.access_procedures`, 32 receivers* | | | |
| None | 192 | 278 | 82 |
| Rolling restart | **1,206** | 578 | 171 |
| Tokens | 289 | 172 | 65 |
| Revoke a receiver, restart every server, reissue | **1,499** | 553 | 193 |
| Revoke the active coordinator's server, reissue | 464 | 392 | 108 |
| Reissue a gateway's server | 660 | 454 | 65 |
| Rotate the authority | 760 | 576 | 185 |
| Truncate once | 451 | 319 | 72 |
| Retention of one minute | **3,117** | 535 | 238 |
| *Idle cores during the procedures* | 0.1–0.3 | 0.2–0.7 | 1.6–3.5 |

Every procedure with a map over 1 s had at most 0.3 idle cores. No run lost or changed a map, or had an `insufficient` one.
Two further runs of the first two procedures, on four cores with 10 ms frames, reached 961 and 2,983 ms.
