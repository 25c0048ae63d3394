# The demo's first maps were `insufficient` on a busy machine

**Found by** the developers (models): the demo's test failed once on shared cores, and one run had no `ok` map.

**Cause.** Until the radios start, the cluster is in an outage, in which a frame waits only 0.14 s for receivers that are not
known to be sending. Pausing the receivers for 0.3 s at the first frame made 25 frames `insufficient`; the same pause half a
second later made none. A run without any `ok` map comes from radios that start over a second late
(`simulated-radios-starved.md`). Both are the documented policy, and such frames stay open for recovery.

**Fix.** The demo's radios run for 0.5 s before its first map. `bench` and `replay` still begin at the radios' first frame.

**Cost.** The demo starts 0.5 s later.

**Test.** `test_demo_shows_maps_and_their_accuracy` runs this path. No deterministic test shows the failure.
