# Screens looked live or idle when they were not

**Found by** an independent tester (a model), in Chromium. `tests/gateway/test_dashboard_states.py` has the tests.

| How it showed | Cause | Fix |
|---|---|---|
| With the focus in a list, a stopped cluster's receiver stayed green | The hold also held the "Not live" label, and a failed refresh kept the states | The label is never held. Without the gateway every state is unknown |
| A receiver's panel took 15 s to appear | The hold blocked its first render | First content is never held |
| The trace had the idle colour for saturated, insufficient and stale maps | One fixed colour | It has its map's colour |
| A dense band was a green LIVE, with 118 of 161 channels drawn as idle | The raised detection limit was below the fold | The header shows it, in amber |
| A mistyped admin token replaced the read token | It was stored before its first use | It is stored once a gateway accepts it |
| Acknowledge ended a suppression silently | No confirmation | It asks, and the history shows the duration |
| The state ran under Sign out, or off a phone's screen | A fixed width | Wider, and it wraps |

Also: a hopping incident shows its span instead of a centre, a receiver's link has an absolute time, and `receiver-7` and "2 hours" are accepted.
