# `alerts --follow` exited at an outage once a cut had passed its last alert

**Found by** an independent tester (a model). A current follower exited with status 2 and a 410 when the gateways were down for over 2 s.

**Cause.** After each reported outage the command opened a new stream from its last alert. That discarded the position which idle streams send.

**Fix.** The stream itself reports the outage through `report_outage`, and continues. The commands' own loop is gone.

**Test.** `test_reported_outage_keeps_the_position_of_an_idle_stream`.
