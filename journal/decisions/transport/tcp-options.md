# TCP options on lossy links

**Problem.** One lost packet delays every later message on a receiver's link until it is retransmitted.
The guess was that the 200 ms minimum retransmission timeout, or the congestion window, set that delay.

`experiments/tcp_options.py` echoes 300 bytes every 10 ms on 16 connections per variant, all at once, for
40 s. One run per emulated link class, on a shared machine. Cellular is 35 + 10 ms with 0.5% loss each way;
DSL is 20 + 5 ms with 0.1%. An answer is late if it takes 15 ms more than the median (42 and 24 ms).

| Variant | Cellular p99, p99.9, ms | Late | DSL p99.9, max, ms | Late |
|---|---|---|---|---|
| BBR (this host's default) | 92, 103 | 4.5% | 59, 271 | 0.46% |
| CUBIC | 92, 105 | 4.9% | 59, 108 | 0.65% |
| Reno | 92, 109 | 6.5% | 59, 108 | 0.56% |
| CUBIC, `TCP_THIN_LINEAR_TIMEOUTS` | 92, 105 | 5.1% | 59, 63 | 0.53% |
| CUBIC, `TCP_RTO_MIN_US` of 20 ms | 93, 111 | 4.9% | 59, 64 | 0.45% |
| The same, and `TCP_DELACK_MAX_US` of 20 ms | 91, 103 | 4.8% | 59, 91 | 0.57% |
| BBR, `TCP_RTO_MIN_US` of 20 ms | 92, 103 | 4.6% | 59, 63 | 0.47% |

**No option is set.** The guess was wrong: in every variant a loss costs about one tick and one round trip,
which is what retransmission after the next packet's acknowledgement takes. Only the maxima differ, and
each is a single event. Shorter recovery needs redundancy, not timers.

Pure ACKs are already rare: a tick takes 1.00 to 1.01 packets each way on DSL, and up to 1.17 on cellular.

## Answers of several segments

On hard traffic a third of an answer's time is "link excess", so BBR's pacing and small window were suspected. `experiments/congestion_control.py` asks every 20 ms for answers of a log-normal size,
on 16 connections per variant, for 24 s. One run each; the time at the link's rate is subtracted.

| p50, p90, p99, ms | BBR | CUBIC | Reno |
|---|---|---|---|
| Cellular, 2 kB per tick | 43, 59, 133 | 44, 80, 167 | 44, 81, 168 |
| DSL, 2 kB | 25, 30, 86 | 25, 29, 80 | 25, 30, 81 |
| Cellular, 700 B | 42, 46, 104 | 42, 47, 106 | 43, 50, 106 |

Fibre did not differ. Still no option is set. A site with a lossy link and CUBIC would gain from BBR, which an unprivileged process can choose only where the host allows it.
