# Servers change by command, and receivers learn their aggregators

## Problem

Every node read its peers from its own `cluster.toml` at start. One more aggregator changed `id % count` for nearly every receiver, so it
took a new file and a restart at 800 sites. A moved holder took two rounds of restarts in a prescribed order.

## Distribution

The lists are a [signed setting](signed-settings.md). What a node does with them was the decision:

| Option | Verdict |
|---|---|
| The setting replaces the file's lists | The first change would cut off every site that reaches its aggregators through NAT or a proxy, which 0.7.0 supports |
| Dial both addresses | Keeps dialing a replaced holder's old machine |
| **The setting also lists each server's former addresses** | Chosen. A file's entry is replaced only if it is missing or former. A property test applies the latest setting to every earlier file |

Applying it takes 4 ms with 800 receivers and 79 ms with 16,000, nearly all of it validation of the receivers' entries.

The [comparison of lists](status-latency-and-node-lists.md) is deleted: files now differ by design. A dialer that has failed for 5 s is reported
instead, by receivers, gateways and all coordinators. That also finds a firewall in front of a new aggregator, which equal lists hid.
Holders' and solvers' failures are only logged.

## Assignment

| From 8 to 9 aggregators, 800 receivers | Primaries that change | New links | Receivers per aggregator |
|---|---|---|---|
| `id % count` | 704 | 1,112 | 88 to 89 |
| Initial aggregators by id, later ones by rendezvous hashing (chosen) | 92 | 170 | 82 to 92 |

From 40 to 41 with 16,000 receivers, 381 primaries change instead of 15,600. Pure rendezvous hashing would have changed every existing cluster's
routes, and lost exact balance and `init`'s local primaries. So the initial aggregators fill their positions in the hashed order by the old rule.
One SHAKE call gives all scores of a receiver; a primary costs 6 to 12 µs.

A receiver keeps its old links until both of its own are open, so adding aggregators that do not run yet costs nothing. While one of its own
has failed for 5 s, it dials one other at a time. That is how a site that was off learns the lists. Dialing all others would multiply the
connection attempts of a whole fleet during an outage.

## Solvers in existing clusters

A deployed server has no solver certificate, no authority key, and perhaps one unit that runs `node coordinator-N`. So a coordinator's certificate
authenticates solvers, and `node` forks their monitor before it becomes the coordinator. Making `node` a supervisor of both was simpler, but its pid
would no longer be the coordinator's, which scripts pause and kill. Under `up` solvers are ordinary nodes.

## Protocols

`Hello` has a range of protocols, one for receivers' links and one between servers. Only protocol 8 exists, so no state machine reads the result yet.
The upgrade test runs this code with another package version and a longer range: it proves the handshake and the restarts, not a future release's messages.

## Measurements

`python -m benchmarks.procedures DIRECTORY --frame-period-ms 20`: 48 receivers, TLS, up to 11 machines as loopback addresses on four cores of a busy host.
The commands and every machine's start share those cores. The maximum latency in each of three runs, in ms:

| Procedure | 20 ms frames | 10 ms frames |
|---|---|---|
| None | 68, 88, 136 | not measured, 5,350, 239 |
| Add an aggregator, a solver and a gateway | 226, 488, 404 | 469, 1,629, 1,325 |
| Replace every aggregator, with a quarter of the sites off | 490, 537, 453 | 480, 680, 780 |
| Remove a solver and a gateway | 218, 198, 177 | 196, 239, 202 |
| Kill and replace a server | 196, 388, 182 | 210, 274, 251 |
| Provision and add three sites | 145, 197, 239 | 302, 212, 373 |
| Upgrade every machine in turn | 401, 558, 420 | 478, 736, 568 |

No map was lost, changed or `insufficient` in any run. With 10 ms frames the cluster alone leaves 0.2 to 0.8 of the four cores idle. Two traces of the
first procedure showed no idle time from the new machine's start on, and backlogs of 2.2 and 6.3 s. The wrong guess was that receivers stall
when they verify the setting: the excluded receivers were one aggregator's, and at other times in the second trace. The second run with 10 ms frames
was 5 s behind before any procedure.
