# A changed `cluster.toml` delayed the streams

The first request after a change parsed the file on the gateway's event loop.

**Fix.** The metrics pool's worker parses it, and returns the receivers as MessagePack. Requests that need the list wait for that, so a
`roster add` directly after the copy still sees it. A thread was not tried: `tomllib` is pure Python, and would hold the GIL.

| 10,000 receivers, three changes | Longest step of the event loop, CPU ms | The `/v1/fleet` request that notices the change, s |
|---|---|---|
| Before | 697, 664, 452 | 0.72, 0.68, 0.47 |
| After | 21, 30, 27 | 0.66, 0.55, 0.48 |

Rebuilding the sites and regions takes about 20 ms of what remains.

**Test.** `test_event_loop_does_not_parse_a_changed_file`.
