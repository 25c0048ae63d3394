# What the fixes of 1.1.0 cost at 800 receivers

**Question.** Waits now end on [evidence about the receivers](../scheduling/evidence.md), receivers check their matrices' structure, and gateways check their settings. Does the main job pay for that?

**Method.** `bench --links field` on 32 virtual cores, alternating 9fef1c9 and this release with equal seeds. Steal was at most 0.02 core. Each cell has 1.0.0, and then 1.1.0.

| Traffic; cores; duration; seed | p50, ms | p99, ms | Participation, % | Match over the roster, % |
|---|---|---|---|---|
| `mixed`; 32; 30 s; 701 | 95; 95 | 134; 157 | 98.8; 98.8 | 100; 100 of 10 maps |
| 702 | 97; 95 | 184; 154 | 98.8; 98.8 | 100; 100 |
| 703 | 95; 96 | 159; 144 | 98.7; 98.8 | 100; 100 |
| 701, beside the end of a test run | 102; 101 | 216; 179 | 98.8; 98.8 | 100; 100 of 20 |
| 702, the same | 103; 102 | 203; 449 | 98.8; 98.8 | 100; 100 |
| `limit-20`; 16; 10 s; 701 | 3,243; 1,166 | 6,846; 2,036 | 94.2; 100.0 | 89; 100 of 100 |

Ordinary traffic is unchanged within the runs' spread. The solvers take 1.0 core instead of 0.9 to 1.0, and a receiver about 0.7 MB more.
The run with 449 ms probably met the start of twelve test workers, but was not traced. The overloaded pair ran once. `bench` itself takes about 10 s longer outside its measured period.

A first comparison found a solver that compiled six kernels at its first frame, which delayed maps by 4 s. No test had noticed, since each ran with a warm cache. `tests/recovery/test_warm_up.py` now does.

**Not measured:** `co-sited`, `dense-surge`, overloads of two minutes, the other 19 schedules, and separate machines.

## Ten fault schedules

`chaos --sample 5`, once, on loopback. `solvers` and `overload` now pass, and `partition` has no stale `offline` label. `half-cpu` bypassed four aggregators instead of one, and a slow server gives a p99 of 232 ms instead of 212, with all of its receivers.

```
                                     p50   p99    max insuff.    full
none: sampled 5, match rate 1, term error 0, falsely late 0, falsely offline 0
  no injected fault                   43    66     88       0   99.9%  drift ms -2.606, roster match rate 1
pauses: sampled 5, match rate 1, term error 0.0747, falsely late 0, falsely offline 0
  a receiver paused 50 ms, 10/s       46    86     90       0   96.8%  drift ms -4.268, recovered in s 0.1
  each other role paused 50 ms        43    85     95       0  100.0%  drift ms -1.603, recovered in s 0.1
servers: sampled 5, match rate 1, term error 0.08198, falsely late 0, falsely offline 0
  1 aggregator killed                 43   100    117       0   98.8%  recovered in s 0.3
  1 aggregator frozen                 44   108    148       0   98.9%  recovered in s 0.9
  2 holder killed                     42    56     68       0  100.0%  recovered in s 0.8
  2 holder frozen                     46   132    144       0   98.9%  recovered in s 0.1
coordinator: sampled 5, match rate 1, term error 0, falsely late 0, falsely offline 0
  active killed                       42    68    117       0  100.0%  s until under 200 ms 0, replaced 1, recovered in s 0.1
  active frozen                       43   183    213       0   99.2%  s until under 200 ms 0.2286, replaced 1, recovered in s 0.1
  active cut off outbound             44   187    225       0   98.2%  s until under 200 ms 0.2485, replaced 1, recovered in s 0.1
  active cut off inbound              44   187    247       0  100.0%  s until under 200 ms 0.2057, replaced 1, recovered in s 0.1
server-loss: sampled 5, match rate 1, term error 0, falsely late 0, falsely offline 0
  a server loses power                43   189    258       0    9.5%  max ms with gateway failover 262, recovered in s 2.2
slow-nodes: sampled 5, match rate 1, term error 0.386, falsely late 0, falsely offline 0
  10% of the receivers                58   109    115       0   81.2%  drift ms -14.71, participation 1, recovered in s 0.1
  an aggregator                       66   138    189       0   96.3%  drift ms -17.33, participation 0.9998, recovered in s 0.1
  a solver                            43    60     96       0  100.0%  drift ms -0.07093, participation 1, recovered in s 0.1
  the active coordinator              43   129    158       0  100.0%  drift ms -4.59, participation 1, recovered in s 0.1
  2 holders                           42    57     68       0  100.0%  drift ms -0.5777, participation 1, recovered in s 0.1
  a gateway                           48   105    107       0  100.0%  drift ms -1.243, participation 1, recovered in s 0.1
  a server                           102   232    262       0   95.9%  drift ms -58.67, participation 0.9996, recovered in s 0.1
    slowest, in ms: map 165 of 1075: opening 26, measurement 108, quorum_2 103, stragglers_2 14
overload: sampled 5, match rate 1, term error 0.07478, falsely late 0, falsely offline 0
  core limit 8                      1073  1777   1863       0   99.0%  recovered in s 0.4, elections 0, aggregators bypassed 0
half-cpu: sampled 5, match rate 1, term error 0.09298, falsely late 0, falsely offline 0
  core limit 6.9                    4248  6632   6762       0   99.6%  later / earlier rate 1.174, recovered in s 1.8, elections 0, aggregators bypassed 4
    slowest, in ms: map 1346 of 2248: opening 5040, measurement 362, stragglers_1 342, quorum_2 544, stragglers_2 455
  afterwards                          43    68     79       0  100.0%  added p50 ms -0.02432, recovered in s 0.1
solvers: sampled 5, match rate 1, term error 0.2361, falsely late 0, falsely offline 0
  1 of 6 killed                       43    54     60       0  100.0%  participation 1, recovered in s 0.4
  1 of 6 frozen                       43   128    148       0  100.0%  participation 1, recovered in s 0.1
  1 of 6 cut off outbound, coordinators    43   149    169       0  100.0%  participation 1, recovered in s 0.1
  1 of 6 cut off inbound, coordinators    42    85    105       0  100.0%  participation 1, recovered in s 0.1
  1 of 6 cut off outbound, an aggregator    42   186    206       0  100.0%  participation 1, recovered in s 0.1
  1 of 6 cut off inbound, an aggregator    42   149    169       0  100.0%  participation 1, recovered in s 0.1
  1 of 6 cut off outbound, all aggregators    42   228    248       0  100.0%  participation 1, recovered in s 0.1
  1 of 6 cut off inbound, all aggregators    43   177    197       0  100.0%  participation 1, recovered in s 0.1
  5 of 6 killed                       43    88    108       0  100.0%  participation 1, recovered in s 0.3
  5 of 6 frozen                       44   316    336       0  100.0%  participation 1, recovered in s 0.1
  5 of 6 cut off outbound, coordinators    45   364    383       0  100.0%  participation 1, recovered in s 0.1
  5 of 6 cut off inbound, coordinators    45   288    298       0  100.0%  participation 1, recovered in s 0.1
  5 of 6 cut off outbound, an aggregator    47   337    357       0  100.0%  participation 1, recovered in s 0.1
  5 of 6 cut off inbound, an aggregator    44   260    280       0   99.1%  participation 1, recovered in s 0.1
  5 of 6 cut off outbound, all aggregators    45   256    276       0  100.0%  participation 1, recovered in s 0.1
  5 of 6 cut off inbound, all aggregators    45   270    290       0  100.0%  participation 1, recovered in s 0.1
  6 of 6 killed                      816  1945   1965       0  100.0%  participation 1, recovered in s 0.8
  6 of 6 frozen                      680  1725   1745       0   77.8%  participation 0.9963, recovered in s 0.6
  6 of 6 cut off outbound, coordinators   484  1561   1580       0  100.0%  participation 1, recovered in s 0.1
  6 of 6 cut off inbound, coordinators   591  1780   1788       0   88.8%  participation 0.9928, recovered in s 0.6
  6 of 6 cut off outbound, an aggregator    47   346    363       0   93.7%  participation 0.9989, recovered in s 0.1
  6 of 6 cut off inbound, an aggregator    47   259    270       0   97.4%  participation 0.9992, recovered in s 0.2
  6 of 6 cut off outbound, all aggregators   707  1944   1964       0   99.3%  participation 0.9987, recovered in s 0.7
  6 of 6 cut off inbound, all aggregators   742  2060   2079       0  100.0%  participation 1, recovered in s 0.8
partition: sampled 5, match rate 1, term error 0.3412, falsely late 0, falsely offline 0
  45% cut off                        150  1220   1264     907    5.1%  maps again in s 1.342
  recovery                           126   288    314       0   87.5%  added p99 ms 229.1, x real time 2.093, recovered in s 0.1
    slowest, in ms: map 162 of 455: measurement 37, stragglers_1 34, quorum_2 45, stragglers_2 47, quorum_3 99, stragglers_3 37
28,058 frames of 800 receivers, read by 12 clients; 22,446,400 measurements sent, 22,446,400 acknowledged, 0 refused; 907 maps recovered
FAIL slow-nodes, a server: p99 ms 232.3, expected at most 200
FAIL half-cpu, core limit 6.9: aggregators bypassed 4, expected at most 0
FAIL partition, recovery: p99 ms 287.9, expected at most 200
FAIL partition, recovery: added p99 ms 229.1, expected at most 20
FAILED: 4 checks
```
