# An NTP slew during an outage refused or invalidated correct measurements

**Found by.** An independent tester (a model), who slewed 14 of 32 receivers' clocks by 0.8 s with
libfaketime while the coordinators were down. Up to 620 of 763 acknowledged frames got no map.

**Cause.** Receivers allowed `CLOCK_MONOTONIC` 50 ppm of drift, but NTP slews it with the wall clock.

**Fix.** Arrival times, probes and the estimate of the cluster's time use `CLOCK_MONOTONIC_RAW`.
libfaketime also shifts that clock, unlike NTP, so a reproduction must exempt it. No real NTP daemon was run.

**Cost.** One more clock read per request. The raw clock has the oscillator's whole error, so the allowance
is 200 ppm: a radio may be 0.72 s further ahead per hour of outage without being noticed.

**Test.** `test_slewed_monotonic_clock_refuses_no_measurement`.
