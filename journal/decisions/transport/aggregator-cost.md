# An aggregator's cost per receiver and frame

**Problem.** At 800 receivers, eight aggregators took 3 to 4.3 cores, or about 45 µs per receiver and frame. The goal was half. **It was missed:** the
cost is now 31 µs, against 45 to 52 in alternating runs.

`python -m benchmarks.aggregator_cost RECORDING` runs one real aggregator with 100 busy and 100 backup TLS links, and replays recorded answers of 800
receivers. Its links are loopback sockets with delayed answers, so a send also pays for the other end's TCP. The host was shared: the same code
measured 33 to 52 µs within an hour, so only figures of one row compare. A fleet of 48 was no substitute, since its answers are three times as large.

## Messages

Per receiver and frame on `field` links, before: 0.75 requests and 0.77 answers, in virtual time. The timers' periods give about 0.03 heartbeats each way
on the backup link, and 0.01 level requests and answers. Every request of a busy cluster has a task. So only the requests were worth reducing, and
[pacing](../scheduling/pacing.md) took them to 0.55. Pure TCP acknowledgements were not counted again (`tcp-options.md`).

## The path of a message

The first profile had 41% in the interpreter, 28% in the kernel, 20% in OpenSSL and the C library, and 8% in the compiled sums. One answer took 9 µs
of Python between its decryption and its sum, for seven short calls. It touched about fifteen objects of its link, which we take to be cache misses.

| Change | Without it, µs | With it, µs |
|---|---|---|
| Compiled reads and writes alone, still through each `Link` (not kept) | 36, 39, 33, 35 | 30, 39, 32, 33 |
| The faster sum kernels | 51, 52 | 49, 41 |
| Then batches (kept) | 49, 41 | 35, 32 |
| Then 0.55 requests instead of 0.75 (kept) | 35, 32 | 31, 31 |
| Then a step every 4 ms instead of 2 (not kept) | 42, 36, 31, 31 | 30, 34, 37, 32 |
| All that was kept | 51, 52, 45 | 31, 31, 31 |
| The same at a fleet period of three, as in an overload | 31, 43 | 28, 32 |

"Batches" were measured together. Their parts, from timers around the functions in separate runs:

- `BatchServer` keeps descriptors, TLS handles and times in one array, `CreditTable` the credits, and sets of receivers are bitmaps. From plaintext to
  a filed payload, 7 µs fell to 3.5 to 5. Each task records to whom it is unsent, which replaced a cursor per link and a special path for exclusions.
- A wait that was rounded down to 0 ms repeated until its deadline: 15 steps per frame, of which 9 were empty. There are now 5.
- The clocks' median sorted 200 readings for each of 120 polls a second: 0.9 µs, now 0.2.
- Levels were ranked again for each answer: 0.45 µs, now 0.04 and one ranking per query.

**Wrong guess:** that Python's socket and TLS wrappers were the cost. Compiling only those gained about 7%. With 24 links per aggregator, batches gain
nothing (0.67 cores for two, against 0.63), because each call on an array costs more than a few answers did.

## Roofline

| Part, of 31 µs | µs | |
|---|---|---|
| Encrypting and sending 0.55 requests | 7.5 | Compiled; only OpenSSL and the kernel |
| Receiving and decrypting 0.55 answers | 4.4 | The same |
| Adding 850 bytes of answers | 2.4 | Compiled |
| **Floor with these messages and libraries** | **14.3** | |
| Decoding and filing answers | 3.5 | |
| Preparing and encoding four sums | 2.3 | |
| Ticks, polls and sums on the coordinators' links | 5 | Two thirds of the polls are the standbys' |
| Five wake-ups, forwarding, and the timers themselves | 6 | |

So an aggregator is at 2.2 times its floor, and most of the rest is per step and not per link. The next candidates are a compiled task table that adds
answers as it parses them, rarer polls from standbys, and more links per aggregator. The cipher was not changed: a record adds 22 bytes, and the top symbol of
OpenSSL 3.0 in the profile is a parameter look-up, not AES. Python cannot choose a TLS 1.3 cipher, and this kernel has no TLS module.
