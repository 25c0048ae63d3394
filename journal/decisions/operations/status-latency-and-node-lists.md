# `status` reports late maps and different node lists

**Problem.** `status` said "Problems none" beside a p99 of 2.9 s, since only a map over 1.5 s old at that instant counted. It said the same
while servers ran with different lists of servers.

**Latency.** The problem uses the p99 that `status` prints, against `latency_budget_ms`, so the two cannot disagree. Its window was 1,000 records,
which kept the line for 40 s after a stall with 40 ms frames; it is now at most 10 s of frames. A stall has no sample until it
ends, so an overdue next map counts too. `chaos` ignores this line when it waits for recovery: the window includes its fault, and it times the maps itself.

| For node lists | Result |
|---|---|
| Refuse the link, as for fixed keys | Rejected: replacing a server would stop the cluster |
| Compare the files | A process keeps the list with which it started, so that is what must be compared |
| Report every other checksum | Built first. It never cleared behind NAT or a proxy, nor after `replace-holder --host`, which restarts no holder |
| Compare only the lengths | Misses a standby that still dials a moved server, which nothing else reports |
| A length and a checksum per list in `Hello` (kept) | Gateways compare holders and coordinators, coordinators compare aggregators and gateways, and aggregators compare receivers |

Another length is always reported. Other addresses are reported only while either side lacks a link to a server of that role which it dials. The
compared node says so in `MissingLinks`, which nodes with equal lists never send. An old address at which a second process with the same id still runs is not detected.

A node cannot know which list is the newer, so the line names both sides. A receiver's only compared list is the aggregators', since sites do not get the
other edits. The list of receivers is not compared: `provision` extends it without a restart.

**Tests.** `test_p99_over_the_latency_budget_is_a_problem`, `test_longer_node_list_is_reported_while_the_link_is_open`,
`test_other_address_is_reported_only_while_it_leads_to_no_server`.
