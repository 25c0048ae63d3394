# Event counters start at 0 at the gateway

**Problem.** Prometheus's `increase` needs two samples, so it missed the first event of each series: usually the one disk error that matters.

| Option | Result |
|---|---|
| Each node reports its zeros | Not built. 12 counters for each of 800 receivers would be in every coordinator status, four times a second |
| One fleet-wide counter per event, summed at the gateway | Not built. It loses the node, and cannot tell a receiver's first event from counts that precede the gateway's start |
| **The gateway adds zeros from a list of events per role** | A test searches the source for events that the list lacks |

A node gets zeros only while its counts are known. Otherwise a gateway's start would show 0 and then the real count, and invent events.

A scrape runs on the gateway's event loop. With 800 receivers, 2,400 gauges through `prometheus_client` take 18 ms of CPU, and there are four times as many event series. So nodes with
equal counts share one cached encoding: 3 ms for 850 kB, and 6 ms at the first scrape. The 18 ms remain, and delay about two maps per scrape.

Checked with Prometheus 2.42 on a TLS cluster of 32 receivers: one refused connection each at a holder and a coordinator gave an `increase` of 1.1 (it extrapolates), and restarting an aggregator and a gateway gave none.
