# `chaos` passed promises that it had not checked

**Found by** a model that compared the checker with the promises.

| Gap | Cause | Fix |
|---|---|---|
| A recorder with under 60% of the radios passed lost frames | Unrecorded radios counted as unacknowledged | They count as acknowledged, unless the record says that they had no valid measurement and none of the recorder's own radios contradicts it. If a map was due, one recorder fails |
| Dropping healthy receivers passed | Maps were compared with SOMP over their contributors only | Phases without a fault also need 95% over the whole roster, exactly, even if `saturated` |
| Any `late` or `offline` passed | The checker did not know the faults | The injector records its outages, and live maps are compared with them |
| The last frames were exempt from recovery | It waited 1 s for acknowledgements that take 2 s | It waits two group commits, and then for an answer to each last measurement |

**Cost.** A second SOMP per sampled healthy map, and 1.3 s a run. A recorder of some of the radios also fails if it
cannot tell whether a map was due.

**Limits.** A starved machine drops receivers and links, so `--safety-only` only shows the second and third checks.
Neither applies to an external cluster, whose faults are unknown. A reason may lag its outage by 5 s, and any `offline`
passes while a coordinator or two aggregators have a fault.

**Tests.** In `tests/chaos/`: `test_one_of_two_recorders_fails_if_any_quorum_gets_no_map`, `test_roster_match_*` and
`test_late_and_offline_are_compared_with_the_injected_outages`. The wait has no test of its own.
