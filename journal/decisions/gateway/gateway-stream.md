# Serving the stream beside heavy queries

## Problem

The gateway is the last hop of the critical path, and also runs month-long reports and exports. One
second of Python in the streaming process delays a hundred maps.

## Choices made by reasoning, without building the alternative

- **A cursor per subscriber, not a queue.** A queue needs an overflow policy, and both dropping and
  disconnecting are visible. With a cursor, live delivery, catching up and resumption are one loop.
- **Subscribe at every holder; the first copy wins.** Failing over between holders would add a
  timeout to the path. Four redundant copies cost one record decode each.
- **Worker processes that read through the parent.** Threads share the GIL, and holders accept one
  link per gateway. The parent only forwards encoded bytes. Workers are executed, not forked: a fork
  would copy the parent's client sockets.
- **Bulk reads go to one holder** until it is slow, so a majority stays free to commit.
- **No empty page for a frame that has not arrived.** A gateway cannot tell "not saved" from "not
  here yet", so it waits and then answers 503.

## Measured

All with `benchmarks/history.py` and `benchmarks/subscribers.py`. The machine's speed varied by about 30% between runs.

| Change, by itself | Before | After |
|---|---|---|
| Start one worker with the gateway | slowest of 300 single-frame reads: 126 ms | 15 ms |

Exports ran at 28,000–31,000 maps/s (evidence: 46,000). A profile gave 9 µs per map for the holder
to decode a block and 8–20 µs for the worker, in series. Fetching the next block while the worker
processes the current one, together with a higher garbage collection threshold in workers, gave
47,000–88,000 (evidence: 89,000–103,000). The two were not measured separately. What remains in CSV
and SigMF is per-channel Python in the writers.

With 200 receivers, four heavy queries first raised p99 by 8.1, 10.4 and 9.8 ms, on the unloaded
gateway too. The guess was that workers at niceness 10 competed with receivers at the same niceness.
It was wrong:

| Worker scheduling | p99 added, three phases |
|---|---|
| `SCHED_IDLE` | 2.8, 2.5, 2.9 ms |
| Niceness 10, measured directly afterwards | 2.1, 4.0, 4.2 ms |

The difference is within the noise, and `SCHED_IDLE` could starve the indexer, and so the alerts, on
a full machine. Niceness stayed.

At 800 receivers pinned to cores, `SCHED_IDLE` was tried again, alternating within one run. Its
rounds had p99 of 86, 530, 93, 1,113, 149 and 579 ms, against 125, 88, 105, 252, 186 and 118 ms at
niceness 10 and 72–1,003 ms with no load. The host took 1.6 cores, so this shows only that it is no
cure.

### Exports in parts

One worker exported CSV at 52,000–63,000 maps/s and SigMF at 38,000–45,000 on a busy machine. SigMF
also sorted through a temporary file as large as the export, and a slow download held its worker.

| Option | Result |
|---|---|
| Take each long emission's end from the index | No temporary file, and one pass. SigMF now needs the index |
| Vectorize or compile the emission tracker | Not built: a second copy of the rule, or Numba in every worker |
| Three workers encode parts of 4,000 frames | On a machine at least as busy: CSV 58,000–79,000, SigMF 68,000–79,000. Quiet figures are in docs/history.md |

The price is up to three finished parts in the gateway's memory, 45 MiB for hopping SigMF.

### One loop for live subscribers

Each subscriber was a task that woke for every map. Now those at the log's end are written to in one
loop, and one whose connection is behind returns to its own cursor. With mock holders and 200
subscribers, on shared cores:

| Delivery | Gateway CPU per map, user + system | p50 above the other gateway |
|---|---|---|
| A task each | 3.5 + 2.4 ms | 5.2 ms |
| One loop | 0.95 + 1.9 ms | 1.5 ms |

The machine was quieter for the second row: one subscriber cost 0.4 ms, against 0.8 ms. The expected
halving did not appear at 800 receivers, where the p50 gap stayed at 3–5 ms. The socket writes and the
single reading process, which competes with the receivers, are the likely remainder; they were not
separated.

### The remaining 7 ms were half the benchmark's

Kernel receive timestamps and `/proc/PID/schedstat` split each delivery between gateway and reader.
With a lean reader, the unchanged gateway added only 3 to 4 ms. The benchmark's reader asked for 1 MiB
per `os.read`, went through `selectors`, and collected garbage. It now reads 64 KiB through `epoll`
with the collector off (not measured separately), and checks every connection's frames and bytes.

In the gateway, `perf` gave 60% to the kernel's TCP path, which on loopback includes the receiving
side, and 29% to the interpreter. The loop framed the same chunk for each subscriber, behind a
`partial` and a Python call. It now frames once and calls only the transport.

800 receivers, 200 subscribers, old and new alternating, no steal. Each figure is one run's median.

| Gateway | Reader | p99 minus the other gateway's, ms | Gateway CPU per map, ms |
|---|---|---|---|
| Old | Old | 7.0, 6.1, 5.9 | |
| Old | Lean, with timestamps | 4.0, 3.5, 4.2 | 3.0, 2.9, 3.0 |
| New | Lean, with timestamps | 3.7, 3.8, 3.4 | 2.7, 2.7, 2.7 |
| New | New | 3.5, 3.9, 4.2 | |

So the reader's change gains about 2.5 ms of measured latency, and the gateway's 0.3 ms of CPU per
map, with a latency gain that is within the noise. One subscriber costs 0.7 ms per map, so each further
one costs 10 µs, of which about 7 µs are its `write`.

| Also tried, on the old gateway | Result |
|---|---|
| The lean reader as is | 4.4, 3.1, 2.8 ms |
| The reader under `SCHED_BATCH`, so that it cannot preempt the gateway | 3.3, 2.7, 2.8 ms |
| Four reading processes | 2.8, 3.6, 3.1 ms, with 0.5 ms more gateway CPU per map |
| Writing from several threads or processes | Not built: at most 2 ms to gain, and asyncio's transports are not thread-safe |

### Heavy queries slow the whole cluster

On a quiet host the effect that noise had hidden appeared: the four query loops add 11 ms to p50 and
10 to 15 ms to p99, on both gateways, before and after the changes above. The guess was that a
receiver under `SCHED_BATCH` cannot preempt a worker. Medians of three rounds of one run, the first
of which had heavy steal:

| Load | p50 | p99 | Busy cores |
|---|---|---|---|
| None | 27 | 42 | 16.2 |
| All four loops | 38 | 58 | 21.6 |
| The same, workers at niceness 19 | 40 | 60 | 21.5 |
| The same, workers under `SCHED_IDLE`; the clients too | 42; 37 | 63; 56 | 21.5; 21.2 |
| Only the export; the two reports; the emission search | 35; 34; 35 | 53; 48; 49 | 21.1; 20.0; 19.9 |

Priority is no cure. The remaining suspects are shared physical cores and the holder that decodes
blocks. Two runs that compared busy loops, and queries served from the tail, with queries that read
a holder were spoilt by steal: p50 without load was 35 to 1,996 ms. The cause is open.

### Catching up

Each subscriber behind the tail ran its own jobs: 400 that were five minutes behind got 36 to 56
maps/s, and reads continued after they left (by reading, because `asyncio.wait_for` can discard a
cancellation). They now share aligned, cached chunks. With mock holders and raw sockets, all 400 caught
up in 4.2 s, and a page a second after they left took 6 ms (one run). More workers were not tried.

In the same set-up, without TLS, 1,000 live subscribers added 3.8, 3.6 and 3.8 ms to p99 over two
gateways, and 8.0, 8.2 and 9.4 ms on one. So writing from several processes is still not built.

### Relay processes

Those figures were without TLS, and the queries' 113 to 276 ms came from a machine that 800 receivers
had filled. With 100 receivers, TLS and 500 subscribers on each gateway (Intel Xeon), both gateways used
their whole core. `perf` gave 56% to `write`, of which 31 points were waking the reader on loopback,
and the rest to OpenSSL, uvloop and the interpreter. Each figure is the p99 that one round of 3 s added:

| Gateway | 1,000 subscribers | Queries | Both |
|---|---|---|---|
| Unchanged | 32, 27 | 22, 7 | 2,196 |
| A subscriber that has caught up joins the broadcast at once, and readers poll | 87 | | The streams did not open within 6 s |
| Also relays | 28 | −1 | 0, then 14, 4 and 6 in longer rounds |

The 2 s were, by reading, subscribers that waited for their turn after their last chunk, and were
behind again by then. The second row showed that neither that nor the wake-ups were the limit: the core
stayed full. With relays, the gateway's own process uses 22% of a core, or 67% with the queries.

| Option | Why not |
|---|---|
| Writing threads | Not built: each TLS write would hand over the GIL |
| Whole gateways behind `SO_REUSEPORT` | Not built: the index, the limits and the holders' link belong to one process |
| Relays for every client | The gateway's tests passed that way, but the first subscribers would pay for a hop and a process |

Still open: after 500 connections opened, a full garbage collection paused each gateway once, for 31 and
48 ms. That may be the one bad round in docs/history.md, which was not traced. The first of those runs
rebuilt its index and was cut off after one round. Queries keep one holder's core full.

## Frames in the future

`/v1/maps` answered 503 for any frame that it lacked, so a client retried a mistyped frame until its
timeout, and a stream stayed silent. The history queries' horizon of 60 s would break a client that
polls for a frame some minutes ahead, and would let a gateway with a slow clock and a stale holder
refuse a saved map. Maps and streams therefore use a day, and no horizon applies without a holder.

## Measurements that failed

- The first benchmark read both gateways from one process, so the 200 subscribers delayed the control.
- With 800 receivers the cluster of that time did not keep up (p99 0.6–1.3 s, idle phases included,
  on both gateways), which hides an effect of a few milliseconds.
- Pooling all rounds into one p99 reported whichever load met the host's worst second. The benchmark
  now takes medians of paired rounds.
- One 200-receiver run had p99 of 0.1–1.1 s in every phase on both gateways, and 134 straggler
  timeouts at the coordinator. The same code and directory gave 39–49 ms four minutes later. The
  cause was not found.

## Streams at a cold start

A benchmark's plain HTTP client got 503 from the map stream just after a start. The gateway refused
streams, and ended open ones, whenever no holder had served it for 1 s. The first fix waited 10 s. A
fresh installation showed that to be wrong: holders stay `recovering` until a coordinator has compiled
its kernels, over a minute later. A refusal only helps a client that can find a better gateway, so the
10 s now run only while the gateway reaches under half of the holders. Answering 200 at once was
rejected, because `Subscriber` would then never raise `GatewayUnavailableError`.
