# The fault suite of 1.0.0 at 800 receivers

Commit 052bf6d on loopback with mutual TLS, 32 virtual cores, five sampled maps per schedule, and one run of each. This is the first run in which all 29 schedules have a verdict:
each group below had its own cluster, so that a slow check could not cost the others theirs. 16 pass and 13 miss a limit. [The manual](../../../docs/guarantees.md#results) summarizes them.

- **`partition` had 274 `offline` labels beyond the checker's 5 s.** Its group ran while the host took 1.9 cores, and maps resumed only 6.1 s after the partition healed. The receivers were probably still in their handshakes, so that the label was true. That was not traced.
- **Recovery** needs three times the live arithmetic, which the machine does not have. It ran at 0.5 to 1.6 times real time.
- **Participation after a burst of late frames** (`solvers`, and the slow server) falls to 94 to 98%. The likely cause is that frames under 4 B late keep their live deadlines, which a queue at one aggregator then misses.
- **`overload`** bypasses aggregators because they get unequal shares of the few cores. At 400 receivers one of two runs did. No rule was found that tells this from one slow aggregator.
- `overload` crashed with 201 to 300 receivers, because `0.1 * 3 / 3` exceeds 0.1. That is fixed.

The columns are p50, p99 and the maximum in ms, `insufficient` maps, and the share of maps with every receiver.

```
=== partition,clocks-ahead,late-receivers
partition: sampled 5, match rate 1, term error 0.1129, falsely late 0, falsely offline 274
 45% cut off 307 2843 2967 981 4.5% maps again in s 6.139
 recovery 1247 1812 1934 0 60.6% added p99 ms 1183, x real time 0.4551, recovered in s 2.4
clocks-ahead: sampled 5, match rate 1, term error 0.3753, falsely late 0, falsely offline 0
 holders +30 s, 45% cut off 299 3194 3242 693 2.2% maps again in s 2.845
 recovery 344 799 828 0 59.8% added p99 ms 420.3, x real time 1.196, recovered in s 0.1
late-receivers: sampled 5, match rate 1, term error 0.1775, falsely late 0, falsely offline 0
 all killed, receivers back last 2874 13696 13945 2070 15.3% maps again in s 5.348
 recovery 187 621 728 0 70.4% added p99 ms 503, x real time 1.63, recovered in s 0.1
10,481 frames of 800 receivers, read by 11 clients; 8,384,800 measurements sent, 8,384,549 acknowledged, 251 refused; 3,744 maps recovered
FAILED: 10 checks
--- 180 s, steal 1.88
=== quorum
quorum: sampled 5, match rate 1, term error 0.2962, falsely late 0, falsely offline 0
 480 up 48 359 383 0 1.3% 
 479 up 151 564 632 804 0.0% insufficient share 1
 45% down 152 160 174 6020 0.0% insufficient share 1, drift ms -0.04506
 all back 416 1719 1789 430 30.0% recovered in s 11.2
13,052 frames of 800 receivers, read by 11 clients; 10,441,600 measurements sent, 10,301,763 acknowledged, 139,837 refused; 7,258 maps recovered
FAILED: 1 checks
--- 196 s, steal 0.49
=== solvers
solvers: sampled 5, match rate 1, term error 0.2426, falsely late 0, falsely offline 0
 1 of 6 killed 50 118 138 0 100.0% participation 1, recovered in s 0.4
 1 of 6 frozen 49 156 176 0 100.0% participation 1, recovered in s 0.1
 1 of 6 cut off outbound, coordinators 49 102 122 0 100.0% participation 1, recovered in s 0.1
 1 of 6 cut off inbound, coordinators 52 127 147 0 100.0% participation 1, recovered in s 0.1
 1 of 6 cut off outbound, an aggregator 53 145 155 0 99.1% participation 0.9989, recovered in s 0.1
 1 of 6 cut off inbound, an aggregator 50 143 153 0 99.1% participation 0.9989, recovered in s 0.1
 1 of 6 cut off outbound, all aggregators 53 198 218 0 99.6% participation 1, recovered in s 0.1
 1 of 6 cut off inbound, all aggregators 54 233 253 0 100.0% participation 1, recovered in s 0.1
 5 of 6 killed 59 145 164 0 99.6% participation 1, recovered in s 0.2
 5 of 6 frozen 57 349 358 0 99.1% participation 1, recovered in s 0.1
 5 of 6 cut off outbound, coordinators 57 381 388 0 98.7% participation 1, recovered in s 0.1
 5 of 6 cut off inbound, coordinators 52 360 373 0 100.0% participation 1, recovered in s 0.1
 5 of 6 cut off outbound, an aggregator 55 153 161 0 96.9% participation 0.9961, recovered in s 0.1
 5 of 6 cut off inbound, an aggregator 56 155 155 0 94.6% participation 0.9933, recovered in s 0.1
 5 of 6 cut off outbound, all aggregators 57 265 277 0 98.7% participation 1, recovered in s 0.1
 5 of 6 cut off inbound, all aggregators 57 295 305 0 99.6% participation 0.9983, recovered in s 0.1
 6 of 6 killed 902 2020 2040 0 52.8% participation 0.9561, recovered in s 0.9
 6 of 6 frozen 716 1826 1845 0 43.0% participation 0.9588, recovered in s 0.9
 6 of 6 cut off outbound, coordinators 506 1566 1586 0 95.1% participation 0.9993, recovered in s 0.1
 6 of 6 cut off inbound, coordinators 726 1956 1976 0 73.8% participation 0.9796, recovered in s 0.7
 6 of 6 cut off outbound, an aggregator 56 178 198 0 87.6% participation 0.9879, recovered in s 0.2
 6 of 6 cut off inbound, an aggregator 53 153 155 0 93.7% participation 0.9937, recovered in s 0.1
 6 of 6 cut off outbound, all aggregators 721 1853 1873 0 89.0% participation 0.987, recovered in s 0.7
 6 of 6 cut off inbound, all aggregators 694 1980 2000 0 86.8% participation 0.9885, recovered in s 0.7
5,936 frames of 800 receivers, read by 11 clients; 4,748,800 measurements sent, 4,748,800 acknowledged, 0 refused; 0 maps recovered
FAILED: 3 checks
--- 109 s, steal 0.11
=== none,pauses,receivers,servers,coordinator,pauses-and-churn,region
none: sampled 5, match rate 1, term error 0, falsely late 0, falsely offline 0
 no injected fault 49 89 108 0 100.0% drift ms -5.944, roster match rate 1
pauses: sampled 5, match rate 1, term error 0.01145, falsely late 0, falsely offline 0
 a receiver paused 50 ms, 10/s 56 94 118 0 93.1% drift ms -10.32, recovered in s 0.1
 each other role paused 50 ms 50 96 107 0 100.0% drift ms 2.364, recovered in s 0.1
receivers: sampled 5, match rate 1, term error 0.103, falsely late 0, falsely offline 0
 25% paused 5 s 49 273 294 0 11.8% recovered in s 0.7
 5 killed per second 48 71 89 0 4.5% recovered in s 1.2
servers: sampled 5, match rate 1, term error 0.2013, falsely late 0, falsely offline 0
 1 aggregator killed 50 90 100 0 98.8% recovered in s 0.5
 1 aggregator frozen 49 144 152 0 98.9% recovered in s 0.7
 2 holder killed 49 70 86 0 100.0% recovered in s 0.7
 2 holder frozen 50 84 98 0 100.0% recovered in s 0.1
coordinator: sampled 5, match rate 1, term error 0.1966, falsely late 0, falsely offline 0
 active killed 50 124 171 0 99.5% s until under 200 ms 0, replaced 1, recovered in s 0.1
 active frozen 50 214 244 0 97.3% s until under 200 ms 0.262, replaced 1, recovered in s 0.1
 active cut off outbound 50 180 207 0 99.4% s until under 200 ms 0.2233, replaced 1, recovered in s 0.1
 active cut off inbound 49 163 222 0 99.7% s until under 200 ms 0.1844, replaced 1, recovered in s 0.1
pauses-and-churn: sampled 5, match rate 1, term error 0.07492, falsely late 0, falsely offline 0
 10 pauses and 5 kills per second 52 90 100 0 3.2% drift ms -2.663, recovered in s 1.1
region: sampled 5, match rate 1, term error 0, falsely late 0, falsely offline 0
 south-west lost 53 785 841 0 8.6% false channels 0, coverage visible 1, recovered in s 1.7
13,258 frames of 800 receivers, read by 11 clients; 10,606,400 measurements sent, 10,309,040 acknowledged, 297,360 refused; 0 maps recovered
FAILED: 1 checks
--- 208 s, steal 0.04
=== overload,half-cpu,server-loss,mass-restart
overload: sampled 5, match rate 1, term error 0.2144, falsely late 0, falsely offline 0
 core limit 8 3281 6810 6907 0 46.3% recovered in s 2.3, elections 0, aggregators bypassed 7
half-cpu: sampled 5, match rate 1, term error 0.1971, falsely late 0, falsely offline 0
 core limit 7.5 3407 6942 7032 0 54.3% later / earlier rate 1.337, recovered in s 2.3, elections 0, aggregators bypassed 1
 afterwards 50 78 88 0 100.0% added p50 ms 1.002, recovered in s 0.1
server-loss: sampled 5, match rate 1, term error 0, falsely late 0, falsely offline 0
 a server loses power 53 283 340 0 8.2% max ms with gateway failover 340.5, recovered in s 2.3
mass-restart: sampled 5, match rate 1, term error 0, falsely late 0, falsely offline 0
 a third of the receivers 227 1231 1269 0 16.8% recovered in s 3.7
5,803 frames of 800 receivers, read by 11 clients; 4,642,400 measurements sent, 4,565,807 acknowledged, 76,593 refused; 0 maps recovered
FAILED: 3 checks
--- 115 s, steal 0.05
=== backlog-partition,long-stall
backlog-partition: sampled 5, match rate 1, term error 0.1526, falsely late 0, falsely offline 0
 holders frozen, then 45% cut off 8965 22009 22192 2643 2.3% maps again in s 2.053
 recovery 192 365 444 0 59.6% added p99 ms 289.3, x real time 1.459, recovered in s 0.1
long-stall: sampled 5, match rate 1, term error 0.2097, falsely late 0, falsely offline 0
 3 holders down 21085 40005 40374 0 98.1% published meanwhile 0, drain x real time 3.323, recovered in s 3.8
11,030 frames of 800 receivers, read by 11 clients; 8,824,000 measurements sent, 8,824,000 acknowledged, 0 refused; 2,643 maps recovered
FAILED: 4 checks
--- 169 s, steal 0.22
=== co-sited,slow-nodes
co-sited: sampled 5, match rate 1, term error 0.2335, falsely late 0, falsely offline 0
 no slow node 65 243 284 0 98.7% drift ms 5.328, participation 1, roster match rate 1
 10% of the receivers slow 112 519 599 0 70.2% drift ms -29.89, participation 0.9994, recovered in s 0.1
slow-nodes: sampled 5, match rate 1, term error 0.1457, falsely late 0, falsely offline 0
 10% of the receivers 77 135 154 0 71.8% drift ms -23.18, participation 1, recovered in s 0.1
 an aggregator 80 150 185 0 87.8% drift ms -27.99, participation 0.9913, recovered in s 0.1
 a solver 53 101 132 0 100.0% drift ms -0.4754, participation 1, recovered in s 0.2
 the active coordinator 50 140 177 0 99.0% drift ms -20.12, participation 0.9999, recovered in s 0.1
 2 holders 49 75 96 0 99.9% drift ms -0.01431, participation 1, recovered in s 0.1
 a gateway 49 80 90 0 99.9% drift ms 3.543, participation 1, recovered in s 0.1
 a server 136 212 238 0 52.4% drift ms -101.8, participation 0.9434, recovered in s 0.3
9,859 frames of 800 receivers, read by 11 clients; 7,887,200 measurements sent, 7,887,200 acknowledged, 0 refused; 0 maps recovered
FAILED: 3 checks
--- 165 s, steal 0.03
=== holder-majority,power-loss,full-disk,clocks,gateway,bad-peers,holder-disks,receiver-restart
holder-majority: sampled 5, match rate 1, term error 0.2301, falsely late 0, falsely offline 0
 3 holders killed 5574 10103 10242 0 97.8% published meanwhile 0, drain x real time 3.718, recovered in s 3.7
 3 holders frozen 5369 9961 10100 0 90.7% published meanwhile 0, drain x real time 3.581, recovered in s 3.9
power-loss: sampled 5, match rate 1, term error 0, falsely late 0, falsely offline 0
 SIGKILL of every node 4462 7833 7934 0 90.1% acknowledged used share 1, recovered in s 8.9
full-disk: sampled 5, match rate 1, term error 0, falsely late 0, falsely offline 0
 holder 683 1546 1576 0 68.0% published meanwhile 0, says why 1, recovered in s 0.7
 receiver 53 110 123 0 99.4% acknowledged meanwhile 0, afterwards 126, says why 1, recovered in s 0.1
clocks: sampled 5, match rate 1, term error 0.2443, falsely late 0, falsely offline 0
 radio +1 h, -1 h 54 90 114 0 74.2% refused 226, recovered in s 6.3
 receiver +1 h, -1 h 55 102 117 0 54.2% recovered in s 0.1
 aggregator +1 h, -1 h 53 98 126 0 99.7% recovered in s 0.1
 solver +1 h, -1 h 50 78 88 0 100.0% recovered in s 0.1
 coordinator +1 h, -1 h 49 74 96 0 100.0% recovered in s 0.1
 holder +1 h, -1 h 49 77 94 0 100.0% recovered in s 0.1
 gateway +1 h, -1 h 49 77 87 0 100.0% recovered in s 0.1
gateway: sampled 5, match rate 1, term error 0.04848, falsely late 0, falsely offline 0
 gateway-0 killed 50 96 107 0 99.7% recovered in s 0.7
 gateway-1 killed 52 103 114 0 98.5% recovered in s 0.8
 subscribers stop reading 52 83 99 0 100.0% recovered in s 0.2
bad-peers: sampled 5, match rate 1, term error 0, falsely late 0, falsely offline 0
 two processes with one id 55 90 108 0 100.0% original contributes share 1, aggregator_duplicate_identities 8, recovered in s 0.1
 garbage bytes 56 95 129 0 99.9% receiver_refused_connections 3, aggregator_refused_connections 3, coordinator_refused_connections 3, holder_refused_connections 3, left open 0, recovered in s 0.1
 out-of-range answers 69 94 100 0 14.5% contributed 0, aggregator_malformed_answers 486, recovered in s 1.4
holder-disks: sampled 5, match rate 1, term error 0.04696, falsely late 0, falsely offline 0
 plain restart 51 80 90 0 100.0% recovered in s 0.5
 old disk 52 86 94 0 100.0% recovered in s 0.9
 empty disk 51 102 115 0 97.9% recovered in s 1.8
 truncated disk 51 85 102 0 100.0% recovered in s 1.8
 corrupted disk 54 90 104 0 99.7% recovered in s 1.7
receiver-restart: sampled 5, match rate 1, term error 0, falsely late 0, falsely offline 0
 10 restarts 55 93 105 0 11.9% start to contributing s, worst 0.2131, recovered in s 0.8
13,472 frames of 800 receivers, read by 11 clients; 10,777,360 measurements sent, 10,774,677 acknowledged, 2,683 refused; 0 maps recovered
PASSED
--- 205 s, steal 0.11
=== random
random: sampled 5, match rate 1, term error 0.3461, falsely late 0, falsely offline 0
 combined faults 58 1356 1594 0 12.0% rounds 7, recovered in s 0.1
4,813 frames of 800 receivers, read by 11 clients; 3,850,400 measurements sent, 3,698,675 acknowledged, 151,725 refused; 0 maps recovered
PASSED
--- 94 s, steal 0.05
```

On `field` links with `surge` traffic, at commit 0649a62. `backlog-partition` was not run that way. The partition's recovery also changed the leader.

```
=== coordinator,server-loss,mass-restart,partition --links field --scenario surge
coordinator: sampled 5, match rate 1, term error 0.3261, falsely late 0, falsely offline 0
 active killed 519 871 931 0 43.4% s until under 200 ms 4.016, replaced 1, recovered in s 0.4
 slowest, in ms: map 69 of 659: measurement 148, quorum_2 191, stragglers_2 89, quorum_3 248, quorum_4 126
 active frozen 381 891 924 0 36.6% s until under 200 ms 4.287, replaced 1, recovered in s 0.9
 slowest, in ms: map 27 of 757: election 520, quorum_2 81, quorum_3 116
 active cut off outbound 429 945 963 0 42.9% s until under 200 ms 5.211, replaced 1, recovered in s 1.7
 slowest, in ms: map 29 of 822: election 384, quorum_2 106, stragglers_2 50, quorum_3 166, stragglers_3 97
 active cut off inbound 462 1191 1261 0 33.2% s until under 200 ms 4.698, replaced 1, recovered in s 1.3
 slowest, in ms: map 16 of 779: election 542, measurement 70, quorum_2 196, stragglers_2 113, quorum_3 175, stragglers_3 97
server-loss: sampled 5, match rate 1, term error 0.2288, falsely late 0, falsely offline 0
 a server loses power 521 1638 1707 0 6.5% max ms with gateway failover 1710, recovered in s 6
 slowest, in ms: map 663 of 1196: measurement 200, quorum_2 381, stragglers_2 207, quorum_3 394, stragglers_3 197, save 129
mass-restart: sampled 5, match rate 1, term error 0.1668, falsely late 0, falsely offline 0
 a third of the receivers 1139 2947 3006 0 19.2% recovered in s 9.1
 slowest, in ms: map 203 of 1028: measurement 1313, quorum_2 1056, stragglers_2 182, quorum_3 202, stragglers_3 153
partition: sampled 5, match rate 1, term error 0.2084, falsely late 0, falsely offline 0
 45% cut off 614 2187 2325 933 0.1% maps again in s 6.221
 recovery 2948 8013 8740 0 26.0% added p99 ms 7326, x real time 0.112, recovered in s 5.6
 slowest, in ms: map 2669 of 7395: election 3825, opening 779, stragglers_1 711, stragglers_2 816, quorum_3 492, stragglers_3 520, stragglers_4 658
14,762 frames of 800 receivers, read by 11 clients; 11,809,600 measurements sent, 11,766,045 acknowledged, 43,555 refused; 933 maps recovered
FAILED: 13 checks
--- 234 s, steal 0.03
```
