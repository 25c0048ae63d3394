# A suppression hid too much

**Found by.** An independent tester (a model).

**Symptom.** One wide frame of interference extended a week's suppression to 20 more channels. A carrier
stayed hidden after its suppression's end.

**Cause.** The rule used the incident's current channels, and its time was checked only when an incident
opened.

**Fix.** The rule keeps the channels and frames of its action. An alert's further channels do not join a
suppressed incident. A listing after the end makes the incident new, and queues it for the webhook.

**Cost.** A wide alert over a suppressed incident opens a second one.

**Tests.** The first two of `tests/gateway/test_incident_rules.py`.
