# Regrouping moved a hopper's actions to another incident

**Found by.** An independent tester (a model), who upgraded real clusters of 0.2.0 and 0.6.0 during a recovery, with a hold time of 2 s.
Each of the two runs had one such id. The first fault needs no upgrade.

**Symptom.** A call's slot after an outage looks like a hop, and opens a hopping incident, which an officer suppresses. After recovery, its id and
actions belonged to an earlier hopping incident, which was then hidden. Also, in a log of 0.2.0, a suppression of one hop's own incident
suppressed the whole hopper, or no longer had an effect.

**Cause.** An anchor that was no hop matched the preceding hopping incident if it lay in that one's hold time, and a following one only within the
hold time. And an imported action took the kind of its incident from today's grouping, not from what the earlier release showed.

**Fix.** A hopping id stores the end of the incident that was served, and follows the first hops before that end. An imported action has the kind of
its id, and pins a hop as a live one does. The migration reports that end only at an action, so an old id without one can still go to the call.

**Test.** `tests/gateway/test_hopping_ids.py`.
