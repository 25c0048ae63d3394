# Links

## The event loop

**Problem.** A receiver has 400 µs of CPU per frame, and wakes with cold caches. The starting design
assumed asyncio with uvloop.

    python -m experiments.event_loops

800 processes on 32 idle cores each echo 150 bytes every 10 ms. Three alternating rounds:

| Loop | CPU per wake-up, µs |
|---|---|
| `select.epoll` (kept) | 46, 43, 42 |
| uvloop | 47, 44, 43 |
| asyncio's own loop | 78, 83, 70 |

This was measured after the choice, and it does not justify it: uvloop is as cheap as epoll. Only
asyncio's own loop loses, by about three cores at 800 receivers. The reasons that remain are
structural, and no uvloop version of a role was built to test them:

- One step reads every ready link and then calls `advance` once, so a backlog becomes a batch.
- A receiver reads its radio only when a request arrives, and lends two descriptors to the compiled
  loop (`receiver-wake-up.md`). An asyncio transport owns its descriptor and its TLS state.
- A radio needs no thread or loop of its own: `send` runs one step.

The price is `transport/server.py`, which does its own dialing, timeouts and TLS reads. One fault came
from that: it read one TLS record per step, so a backlog was never batched (`separate-machines.md`).
The gateway serves HTTP, and uses uvloop.

## Two standing links per receiver

**Problem.** A lost aggregator takes 12.5% of the receivers with it.

| Option | Receivers are missing for | Cost |
|---|---|---|
| One link, and a redial to the backup (not built) | 2 s, the link timeout, if the aggregator is frozen; then 100 handshakes at once | None while healthy |
| Two links, both answering (not built) | No time | Twice the uplink, and sums that overlap |
| Two links, of which the coordinator assigns one (kept) | Measured: 3 to 5% of the maps around a 4 s outage if the aggregator is killed, and 5 to 7% if frozen | Heartbeats on the idle link |

Assignments are disjoint, so no receiver can be counted twice during a failover.

The coordinator moves receivers only from an aggregator that is silent for 150 ms. One that is merely
slow keeps them and delays every map, as a machine that lost a quarter of its time did in
`separate-machines.md`. Moving them on straggler timeouts was not built: under general overload it
would move every receiver back and forth.

## One event path for TLS and plain links

An `SSLSocket` returns one record per read, and may need a read in order to write, so it had its own event
handling. TLS now runs on memory buffers: both kinds of link make one `recv` per event. The two ways were
not timed against each other. In a profile of 100 receivers on four cores, OpenSSL took 6% of a receiver's
time, the kernel 9%, libc 9%, the numerics 30% and the interpreter 41%. So TLS itself is not the cost.

An aggregator keeps 5 µs per peer between its steps, to read answers in batches. At 800 receivers on
`field` links, aggregators used 46, 56 and 60 CPU seconds per 1,000 frames with it, and 44 and 67 without
(a third run timed out). Every run was overloaded, which batches by itself, so this shows no gain.
