# Measuring what each machine waits for

**Problem.** A trace says that a frame awaited answers, but not whether those were on a link, behind a tick or in a run queue. The product must
not pay for that detail, and a receiver's loop is compiled, so no Python wrapper sees its requests.

| Option | Verdict |
|---|---|
| Poll every receiver's `schedstat` | Not tried: a period that is cheap for 800 processes is longer than the waits to attribute |
| Compile a second, instrumented loop | Not tried: it would measure other code than the product's, after a long compilation |
| Link the loop's `SSL_read`, `SSL_write` and `send` to wrappers | Chosen (`benchmarks/time_probes.py`). The cached kernels run unchanged |

The wrappers record the time, the thread's CPU time, its run-queue time and TCP's loss counters. Every frame is recorded, because the slowest 1%
are known only afterwards, and up to 60 of each group are analysed. The cost of recording was not measured.

**A wrong guess.** The first version counted the time from having both query and measurement to the answer as computing, less the run-queue time.
That gave 9 ms for kernels that take 0.06. A receiver can sleep until its next request although its measurement has arrived, so the wrappers
now read the CPU clock too, and the rest is `wake-up`.

**Not separated.** A packet's arrival in the aggregator's socket has no timestamp, so `link excess` joins the emulator's lateness with the aggregator's.
A retransmission is inferred from a rise of the socket's counters near a late packet.
