# Queries after a stall, and streams after a silent loss

## Queries

200 clients used half of two gateways' capacity, and every node was stopped for 10 s. The gateways then queued queries for 10 s, while clients
gave up after 5 s and asked again, so every answer went to a closed socket. All runs: 32 receivers, four cores of a busy host, one run per row unless two are listed.

| Design | Before, answers/s | 0–10 s after | 10–20 s | 20–30 s |
|---|---|---|---|---|
| Unchanged | 7.7 | 0 | 0 | 0 |
| Cancel on disconnection, kill the job's worker after 1 s, refuse arrivals while the oldest has waited 2 s, back off | 6.6; 4.0 | 0.1; 0 | 1.2; 2.1 | 2.4; 2.7 |
| **Cancel at the job's next read, newest first once the oldest has waited 1 s, back off** | 6.5; 6.6 | 7.0; 5.1 | 9.6; 8.0 | 3.7; 7.6 |

With the last design, the median query took under a second again after 20 and 30 s.

**Wrong guess.** Dropping abandoned work seemed enough. But a burst is admitted whole, so in arrival order each job starts just before its client leaves.
Each then cost a worker, whose imports take 0.6 s of CPU and ran at the gateway's raised priority: maps were still 8 s old 10 s after the stall, against 0.2 s now.
The parent now drops that priority as it starts a worker. The three changes of the last row were not measured separately.

A 2 s limit on waiting was not built: a fifth long report would fail where it now succeeds. Holders need no cancellation: a gateway has at most two reads
per worker in flight, stops repeating a cancelled one, and a holder drops a disconnected peer's.

## Streams

The client left a gateway after 0.5 s of silence, so a silent loss always missed the goal of 500 ms.

| Option | Why not, or why |
|---|---|
| A shorter timeout | When the lost server had the leader and the other gateway, the client would leave the working gateway for the dead one |
| Always two connections | Doubles every gateway's load |
| Heartbeats that prove the gateway is alive | A gateway that is cut off from the holders learns that only after a second |
| **After 0.2 s open a second connection, and keep the first** | Costs a thread per connection, since httpx cannot wait for two. Idle streams and frames over 0.2 s keep both open |

`benchmarks.failover`, eight subscribers, TLS. The latest map of each round, in ms; the two clients ran one after the other on a host whose load varied.

| Stopped with SIGSTOP | Before | After |
|---|---|---|
| Nothing | 108, 152 | 109, 148 |
| A gateway | 593, 598 | 399, 422 |
| A holder | 84, 111 | 217, 140 |
| A gateway, a holder and the leader | 568, 571 | 383, 403 |

## Subscribers and queries beside live maps

`benchmarks.subscribers` on the same four cores, at a host load average of about 70. The p99 of each round, in ms:

| Placement | None | 200 subscribers | Queries | Both |
|---|---|---|---|---|
| Everything on four cores | 253, 44 | 224, 102 | 329, 476 | 308, 320 |
| Gateways and clients on a core of their own | 227, 139, 55 | | 435, 140, 133 | |

So queries do delay maps there. With queries alone, the two gateways' deliveries were at most 14 ms apart at p99, so the delay arises before them. Whether it is
shared CPUs or the holder that decodes blocks is [still open](gateway-stream.md#heavy-queries-slow-the-whole-cluster), and needs a quiet host.
