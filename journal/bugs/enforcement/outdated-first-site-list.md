# A gateway's first start with an outdated file changed the sites

**Found by.** An independent tester (a model).

**Symptom.** A second gateway's first start moved a receiver back by 108 km on every gateway. If that gateway
was the first one after an upgrade, an incident vanished with its two confirmed actions.

**Cause.** A gateway's first list was compared with the log's first, so each outdated entry counted as an edit.
The log's first list decided all area alerts of earlier releases, even those that saved actions name.

**Fix.** A gateway's first list only adds receivers. An incident id in an earlier release's action or webhook
position proves its alert, which the index raises whatever the sites. If that alert joins an older incident, the
id returns that one.

**Cost.** An entry that is newer only in a gateway's first list applies once another gateway's file has it too.

**Tests.** `test_outdated_first_list_of_another_gateway_reverts_nothing` and
`test_action_of_release_0_2_0_survives_other_sites` in `tests/gateway/test_licence_areas.py`.

**Limit.** Other positions and area alerts of earlier releases still follow the first list. Neither their log
nor their index has locations, and a later list that differs can equally be a correction or a move.
