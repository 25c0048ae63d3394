# An overload closed acknowledged frames as `insufficient`

**Found by** an independent tester (a model). With 48 receivers on one core, or one starved solver, maps stopped for up to 242 s. Then up to 4,933 frames that every receiver had acknowledged closed at once.

**Cause.** A frame timed out once no other frame had reported a quorum for 0.5 s plus 2 R. The range job behind it timed out in the same way.
I found a second cause with 300 receivers on one core: steps took longer than `link_timeout_ms`, so 250 receivers lost their links, and the handshakes prolonged the overload.

**Fix.** No frame closes while responsive receivers could complete its quorum. Link timeouts grow with the peers' round trip and the process's wait for a CPU. An aggregator answers one poll per coordinator and step.
The 300 receivers then saved 1 to 7 maps a second, all complete. Storing the measurements takes most of that core.

**Cost.** An overloaded node notices a dead peer's link after up to 30 s. Routing and the silence of polls do not depend on that. A frame whose tasks responsive receivers have dropped closes after 2.6 s.

**Tests.** `tests/coordinator/test_overload.py`, `tests/transport/test_link_timeout.py`, and the mutant `expiry-by-time`.
