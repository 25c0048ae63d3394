# Answer bytes on distant links

**Problem.** A receiver sends about 1,000 B per `mixed` frame at 800 receivers with costly round trips. The goal was 450 B without
more third iterations, which set p99. **It was missed:** the result is about 890 B, with fewer third iterations.

All runs use plans from 78% of the answers. Before, the 1,081 B of seed 1 were:

| First query's terms | First scan | Second query's terms | Second scan |
|---|---|---|---|
| 80 | 300 | 360, in 7 states; 133 of them are 24-bit | 334 |

Of its 19 third iterations in 1,800 frames, about 10 had an idle vote just over the floor, 4 lacked a weak channel, and the others lacked a state or a report.
So the planner paid too much for unlikely states and too little for the second scan. The second query now has a factor on the price for each.

## Prices and the first scan

Cells are third iterations, and bytes. The counts have a Poisson error of about 5.

| State factor | Scan factor | First scan | Seed 1, 1,800 frames | Seed 3, 3,600 frames |
|---|---|---|---|---|
| 1 | 1 | 1/11 (before) | 19; 1,081 | 37; 1,009 |
| 1 | 3 | 1/11 | 14; 1,202 | |
| 0.25 | 1 | 1/11 | 17; 893 | |
| 0.25 | 1.4 | 1/11 | | 25; 882 |
| **0.25** | **2** | **1/11 (kept)** | | 23; 893 |
| 0.15 | 2 | 1/11 | | 30; 833 |
| 0.1 | 2 | 1/11 | 23; 824 | |
| 0.25 | 3 | 1/13 | | 23; 860 |
| 0.25 | 3 | 1/16 | 24; 878 | 21; 827 |
| 0.15 | 3 | 1/16 | | 27; 765 |
| 0.25 | 3 | 1/19 | | 27; 810 |
| 1, with six local steps | 1 | 1/22 | 30; 912 | |

Seed 1's rows with a state factor under 1 lowered the later iterations' price too, and set `min_result_probability` to 0.05. Alone, that setting changed
nothing (20; 1,082). Nor did candidates from 3.3σ instead of 3.0σ (25; 886 on seed 3).

A first scan of 1/16 looked best, and failed on other traffic (seed 41): third iterations rose from 15.5% to 19.5% on `surge` at 800, and from 38.7% to 44.0%
on `mixed` at 100. The kept factors, on seed 2, as frames over two iterations and bytes:

| Scenario | Before | After |
|---|---|---|
| `co-sited`, 800, 300 frames | 91; 2,720 | 93; 2,579 |
| `limit-20`, 800 | 238; 2,905 | 231; 2,495 |
| `surge`, 800 | 123; 2,165 | 128; 2,181 |
| `mixed`, 100, 600 frames | 347; 3,808 | 350; 3,708 |
| `co-sited`, 100 | 559; 11,909 | 570; 11,691 |
| `limit-20`, 100 | 547; 4,551 | 550; 4,218 |

On seed 41, the share of frames over two iterations changed by −1 to +1 point at 800 receivers. At 100 it rose in all five scenarios, by 0.3 to 2.4 points,
as in all three above. The simulator's latency test (16 receivers, `co-sited`) then failed, with a p99 of 205 ms against its limit of 200; over 12 seeds the mean p99
was 159 ms instead of 156. So the factors apply only from 500 receivers. Nothing between 100 and 800 was measured.

## Why 450 B is out of reach, and what is left

The second scan alone needs about 300 B to keep 4,096 idle votes under the floor in 99.5% of the frames, and the two queries' terms need 170 B with one state each.
These were calculated, not built:

| Option | Gain |
|---|---|
| An arithmetic code instead of Rice gaps | About 2% of a scan |
| Weights in steps of the threshold, not half of it | 8% of a scan, most of which a wider scan would take back |
| 8-bit terms for non-members, and 24 bits only after a near tie | Up to 8% of a frame. The verifier would need a margin for rounding in each step |
| No column sketches for candidates that the first query sketched | 15 B |
| A first scan of 1/16 only in large fleets whose recent frames had few new channels | About 110 B on `mixed` |
