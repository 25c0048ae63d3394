# Each node has its own counters

**Problem.** Each coordinator exported the sum of its receivers' and aggregators' counters. The sum fell when one of them restarted.
Prometheus takes any decrease for a reset to zero, and so counted all the other nodes' events again.

| Option | Result, by reasoning; only the last was built |
|---|---|
| The coordinator adds up increments | A new coordinator starts at the fleet's current total, not at zero, which invents the same events. It also cannot tell a restart from a delayed report on a receiver's other link |
| The gateway adds up increments | It must discard each node's first report, or invent events at its own restart |
| A series per process, with its instance as a label | Never falls, but every restart leaves a dead series |
| A series per node (kept) | Falls only when that node restarts, which is Prometheus's own model |

A gateway gets up to three copies of a count, with different delays, and a copy can step back when a receiver is reassigned. Each copy therefore
names its process by the `instance` of its `Hello`. The gateway keeps the highest count of that process, and replaces it once no coordinator
reports it. A healthy receiver has no counter, so it adds nothing to the status message or to a scrape.

`events_total` is the only counter. The holders', coordinators' and gateways' own counts have one ordered source, and only grow.

**Cost.** A series appears at its node's first event, which `increase` does not count. After a restart, a gateway exports 0 for every event that it
has seen from that node, also for coordinators and holders, whose resets were hidden at first.

One outage gives every receiver a `link_timeouts`, so 10,000 receivers have 10,000 to 20,000 series, as many as their gauges. With two events each, a status has
0.6 MB, and takes 2 ms to encode and 7 ms to decode. Listing the counters took the coordinator 25 ms for each status (1 ms at 800), and takes 0.2 ms since it updates only the changed ones.

**Test.** `test_counter_falls_only_when_its_own_node_restarts`.
