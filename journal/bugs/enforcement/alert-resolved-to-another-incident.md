# An alert's id resolved to an incident that did not hold it

**Found by.** A tester (a model) saw it in 1 of 30 random logs, and left no script. Checking every alert of the property test's logs at every poll showed it in 7 of 48 logs, with two causes.

**Cause 1.** A live alert and the incident that it opens have the same id. If recovery shows that a hopping incident's first hop was the end of a call, the id follows the later hops,
because officers' actions belong to it. The alert is then in the call, but its id names the hopper, on other channels.

**Cause 2.** A slot is held as a possible hop, the band stops hopping, and the next slot opens a call. The released slot joins that call, but the call already had the channel, so no
assignment was stored for the slot's frame. Its lookup fell through to a hopping incident that had just ended.

**Fix.** A released transmission always stores its assignment, so the index has a new version. `alert-ID` names an alert in every incident route and command, and the dashboard uses it.
A bare id still falls back to an alert if no incident ever had it, so a script that passes bare alert ids keeps cause 1 until it adds the prefix.

| Rejected for cause 1 | Why |
|---|---|
| Ids of hopping incidents that no alert has | Ids are recomputed from the log, so those that 0.7.0 issued would need a second frozen copy of the rules |
| The id follows its listing | An officer's suppression of the hopper would be lost |
| Refusing a bare id with two meanings | It would break the commoner use: an id from a list or the webhook |

**Bare ids.** Under a licence table of `grouping_version` 3, a hopping incident's number starts at 5,000,000, so no alert has its id. That needs no second copy of the rules. A table that is loaded
during a rolling upgrade keeps version 1, and a gateway rebuilds an index in which an earlier release has applied version 3.

**Still open under earlier tables.** One string was issued as two ids, and a request does not say which it means, so no answer is right for both kinds of client.
`test_alert_id_without_its_prefix_names_no_other_incident` is an expected failure: its neighbour requires the other answer to the same request.

**Tests.** `test_each_alerts_incident_holds_its_listing` and `test_alert_keeps_its_incident_when_a_hopper_takes_the_same_id_elsewhere` in `tests/gateway/test_incident_properties.py`, and `test_ids_of_a_hopper_and_of_its_first_alert_each_keep_their_incident`.
