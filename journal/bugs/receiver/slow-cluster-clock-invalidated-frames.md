# Holders' clocks that were behind closed acknowledged frames for good

**Found by** an independent tester (a model). Three holders booted 30 s behind, and 502 of 1,251 acknowledged frames were closed with every receiver `invalid`.

**Cause.** A receiver took stored frames that were ahead of the cluster's clock for early, even if that clock had proven them before.

**Fix.** Such frames are disputed: unproven, replaceable, and never early. The simulator then showed the same loss for sites that had rebooted too, and so had no earlier proof.
So the coordinator also marks its reply to a probe as disputed if half of the other nodes' clocks are ahead of the holders'.

Withholding that reply was rejected. A receiver answers no task while a run awaits its probe, so radios that really were an hour ahead would have silenced their receivers for that hour.

**Cost.** Those frames get recovered maps with `unproven_contributors`. So do the stored frames of a majority of radios that really are ahead, which look the same. New frames are still refused as `future_frame` until the holders' clocks are right.
`ClockReply` has one more field, which older nodes ignore.

**Tests.** `tests/receiver/test_cluster_clock_step.py`, `tests/simulator/test_slow_holder_clocks.py`.
