# Baseline

Commit `dbac305` (tag `baseline`) is the first that does the main job from start to finish.
One run of `bench --duration 15 --sample 200`, 800 receivers, `mixed`, on a shared 32-core virtual
machine: p50 632 ms, p99 1,005 ms, max 1,103 ms; 200 of 200 maps equal to the reference; 87.4% of
maps with every receiver; 16.0 cores in receivers and 3.5 in aggregators. It misses 200 ms.
